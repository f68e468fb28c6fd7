#!/bin/bash
# npm etcd3 clients must keep their leases and watches if the path to one gateway drops all bytes. CONTROL=1 omits the cut, and PINGS=1 adds gRPC keepalive pings.
# Run as root from the root of a checkout: silent-cut-stalls-npm-streams.sh PATH_TO_CUTOVER_BINARY. Exit 1 = bug, 0 = promise held, 2 = setup failed.
script_directory=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath -e "${1:-}") || exit 2
export ETCD=${ETCD:-$PWD/bin/etcd} ETCDCTL=${ETCDCTL:-$PWD/bin/etcdctl}
PYTHONPATH=$script_directory exec unshare --net python3 -B "$script_directory/cases/silent_cut_stalls_npm_streams.py" "$binary"
