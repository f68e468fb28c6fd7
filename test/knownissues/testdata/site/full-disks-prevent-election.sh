#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" full_disks_prevent_election "$@"
