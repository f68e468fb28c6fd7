#!/usr/bin/env bash
# With stock clients that keep reconnecting, retire is refused.
exec "$(dirname "$0")/run-bench.sh" "$1" 'retire refused' --scenario scenarios/shape-lease-churn.yaml --scale 0.1 --client etcd
