#!/bin/bash
# A put of npm etcd3 must take effect once, although its event loop lags at a deadline in an outage. With CONTROL=1 it does not lag.
# Run as root from the root of a checkout: lagging-npm-client-repeats-write.sh PATH_TO_CUTOVER_BINARY. Exit 1 = bug, 0 = promise held, 2 = setup failed.
script_directory=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath -e "${1:-}") || exit 2
export ETCD=${ETCD:-$PWD/bin/etcd} ETCDCTL=${ETCDCTL:-$PWD/bin/etcdctl}
PYTHONPATH=$script_directory exec unshare --net python3 -B "$script_directory/cases/lagging_npm_client_repeats_write.py" "$binary"
