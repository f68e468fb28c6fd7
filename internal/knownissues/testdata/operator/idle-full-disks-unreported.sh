#!/usr/bin/env bash
# Usage: idle-full-disks-unreported.sh PATH_TO_CUTOVER_BINARY. idle_full_disks_unreported.py describes the case; CONTROL=1 omits its trigger.
script_directory=$(cd "$(dirname "$0")" && pwd)
exec "$script_directory/run-case.sh" "$script_directory/idle_full_disks_unreported.py" "$@"
