#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" own_log_fills_disk "$@"
