#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" retire_cuts_off_partitioned_source "$@"
