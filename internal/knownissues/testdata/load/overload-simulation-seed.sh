#!/usr/bin/env bash
# The overload simulation misses its throughput with some seeds.
output=$(go test ./client/internal/overload -run TestThroughputHoldsAtTwiceTheCapacity -seed 9 2>&1) && { echo "$output"; exit 0; }
grep -m 1 -e '--- FAIL' <<<"$output" && exit 1
echo "$output"
exit 2
