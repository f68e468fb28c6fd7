#!/usr/bin/env bash
# With stock clients that keep reconnecting, retire is refused.
# At a larger scale, three cores often fail the moves that precede the retire.
exec "$(dirname "$0")/run-bench.sh" "$1" 'retire refused' --scenario scenarios/shape-lease-churn.yaml --scale 0.03 --client etcd
