#!/bin/bash
# After retire, a rolling restart of the gateways must not stall the watches of npm etcd3 clients that list the source and the gateways. With CONTROL=1 they list only the gateways.
# Run as root from the root of a checkout: retired-hosts-stall-npm-watches.sh PATH_TO_CUTOVER_BINARY. Exit 1 = bug, 0 = promise held, 2 = setup failed.
script_directory=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath -e "${1:-}") || exit 2
export ETCD=${ETCD:-$PWD/bin/etcd} ETCDCTL=${ETCDCTL:-$PWD/bin/etcdctl}
PYTHONPATH=$script_directory exec unshare --net python3 -B "$script_directory/cases/retired_hosts_stall_npm_watches.py" "$binary"
