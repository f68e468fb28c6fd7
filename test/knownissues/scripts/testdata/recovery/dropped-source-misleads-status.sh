#!/usr/bin/env bash
# Trigger: after the retire the plan drops the source. The target is then reverted, and later emptied. CONTROL=1 keeps the source in the plan.
script_directory=$(cd "$(dirname "$0")" && pwd)
exec "$script_directory/run_case.sh" "$script_directory/dropped_source_misleads_status.py" "$@"
