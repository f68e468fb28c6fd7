#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" first_lost_entry_is_overwritten "$@"
