#!/usr/bin/env bash
# With half of the CPU, reads wait over 2 s, and a live lease can expire.
exec "$(dirname "$0")/run-bench.sh" "$1" '^limits: +FAILED' --scenario scenarios/flow-half-cpu.yaml --scale 0.2
