#!/usr/bin/env bash
# A cut link in sync mode can delay writes by over 2 s.
exec "$(dirname "$0")/run-bench.sh" "$1" '^limits: +FAILED' --scenario scenarios/split-ownership.yaml --scale 0.04
