#!/bin/bash
# Usage, from the root of a checkout: run_scenario.sh SCENARIO_FILE PATH_TO_CUTOVER_BINARY
# Builds the client programs, and runs the scenario in new network and PID namespaces.
#   RECORD=1          also runs the recorder's workload during a scripted scenario, and prints the checker's report
#   OUTPUT_DIRECTORY  keeps the logs and the record there
set -u
script_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d) && run_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$build_directory" "$run_directory"' EXIT
program_names=console
[ "$1" != random_faults.py ] && [ "${RECORD:-}" != 1 ] || program_names="console recorder"
for name in $program_names; do
	go build -o "$build_directory/$name" "$script_directory/$name"/*.go && unshare --net true && [ -x "${2:-}" ] ||
		{ echo "expected a cutover binary, a client program and a network namespace, got a setup failure"; exit 2; }
done
unshare --net --pid --fork --mount-proc --kill-child python3 -B "$script_directory/$1" "$(realpath "$2")" "$build_directory" "$run_directory"
exit_code=$?
[ -z "${OUTPUT_DIRECTORY:-}" ] || cp -rT "$run_directory" "$OUTPUT_DIRECTORY"
exit $exit_code
