#!/bin/bash
# An npm etcd3 client that renews with keepaliveOnce must keep its leases after retire. With CONTROL=1 it lists only the gateways.
# Run as root from the root of a checkout: retired-hosts-fail-npm-renewals.sh PATH_TO_CUTOVER_BINARY. Exit 1 = bug, 0 = promise held, 2 = setup failed.
script_directory=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath -e "${1:-}") || exit 2
export ETCD=${ETCD:-$PWD/bin/etcd} ETCDCTL=${ETCDCTL:-$PWD/bin/etcdctl}
PYTHONPATH=$script_directory exec unshare --net python3 -B "$script_directory/cases/retired_hosts_fail_npm_renewals.py" "$binary"
