#!/bin/bash
# Usage, from the root of a checkout: run_scenario.sh SCENARIO_FILE PATH_TO_CUTOVER_BINARY
# Builds the prober, and runs the scenario in new network and process namespaces. OUTPUT_DIRECTORY, if set, gets the logs.
set -u
script_directory=$(cd "$(dirname "$0")" && pwd)
run_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$run_directory"' EXIT
[ -x "${2:-}" ] && go build -o "$run_directory/prober" "$script_directory"/prober/*.go && unshare --net true ||
	{ echo "expected a cutover binary, the prober and a network namespace, got a setup failure"; exit 2; }
PYTHONPATH="$script_directory" timeout 230 unshare --net --pid --fork --mount-proc --kill-child python3 -B "$(cd "$script_directory" && realpath "$1")" "$(realpath "$2")" "$run_directory"
exit_code=$?
[ -z "${OUTPUT_DIRECTORY:-}" ] || cp -rT "$run_directory/logs" "$OUTPUT_DIRECTORY"
exit $((exit_code > 1 ? 2 : exit_code))
