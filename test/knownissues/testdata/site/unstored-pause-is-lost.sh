#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" unstored_pause_is_lost "$@"
