#!/bin/bash
# Usage, from the root of a checkout: run_scenario.sh SCENARIO_FILE PATH_TO_CUTOVER_BINARY
# Builds the client program, and runs the scenario in new network and PID namespaces. OUTPUT_DIRECTORY keeps the logs.
set -u
script_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d) && run_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$build_directory" "$run_directory"' EXIT
go build -o "$build_directory/console" "$script_directory/console/main.go" && unshare --net true && [ -x "${2:-}" ] ||
	{ echo "expected a cutover binary, a client program and a network namespace, got a setup failure"; exit 2; }
unshare --net --pid --fork --mount-proc --kill-child python3 -B "$script_directory/$1" "$(realpath "$2")" "$build_directory" "$run_directory"
exit_code=$?
[ -z "${OUTPUT_DIRECTORY:-}" ] || cp -rT "$run_directory/logs" "$OUTPUT_DIRECTORY"
exit $exit_code
