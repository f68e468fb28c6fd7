#!/usr/bin/env bash
# Trigger: a snapshot with 1 MB of keys and 60 MB of history, and a database limit of 20 MB. CONTROL=1 sets 200 MB.
script_directory=$(cd "$(dirname "$0")" && pwd)
exec "$script_directory/run_case.sh" "$script_directory/import_ignores_history_size.py" "$@"
