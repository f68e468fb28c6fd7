#!/usr/bin/env bash
# Usage: run-case.sh CASE PATH_TO_CUTOVER_BINARY. Runs the function run_CASE of cases.py in a new network namespace. Needs root.
# Exit status: 1 if the bug showed, 0 if the promise held, 2 if the setup failed. CONTROL=1 omits the trigger.
script_directory=$(cd "$(dirname "$0")" && pwd)
if [[ ! -x ${2:-} ]] || ! unshare --net true; then
  echo "setup failed: expected an executable cutover binary and permission to create a network namespace"
  exit 2
fi
exec unshare --net --mount python3 -B "$script_directory/cases.py" "$1" "$(realpath "$2")"
