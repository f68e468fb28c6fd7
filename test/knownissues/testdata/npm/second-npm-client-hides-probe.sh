#!/bin/bash
# An npm etcd3 client must keep its leases while one gateway is cut off, although another client of its process keeps opening streams. CONTROL=1 omits that client.
# Run as root from the root of a checkout: second-npm-client-hides-probe.sh PATH_TO_CUTOVER_BINARY. Exit 1 = bug, 0 = promise held, 2 = setup failed.
script_directory=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath -e "${1:-}") || exit 2
export ETCD=${ETCD:-$PWD/bin/etcd} ETCDCTL=${ETCDCTL:-$PWD/bin/etcdctl}
PYTHONPATH=$script_directory exec unshare --net python3 -B "$script_directory/cases/second_npm_client_hides_probe.py" "$binary"
