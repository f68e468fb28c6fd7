#!/usr/bin/env bash
# Usage, from the root of a checkout: run-bench.sh BINARY PATTERN FLAG...
# Exit status: 0 if cutover bench passes, 1 if it fails with output that matches PATTERN, otherwise 2.
set -u
directory=$(mktemp -d) || exit 2
trap 'rm -rf "$directory"' EXIT
unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$1" bench --dir "$directory/run" --report "$directory/report.json" "${@:3}" >"$directory/output" 2>&1
status=$?
tail -n 30 "$directory/output"
((status == 0)) && exit 0
grep -E -m 1 "$2" "$directory/output" && exit 1
exit 2
