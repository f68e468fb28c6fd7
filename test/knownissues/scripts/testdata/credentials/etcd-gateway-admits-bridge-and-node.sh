#!/bin/bash
# Trigger: a bridge's or another gateway's certificate of the same site sends a put to a gateway in front of etcd.
# CONTROL=1 presents a monitor's certificate.
source "$(dirname "$0")/harness.sh"
export PATH=$PWD/bin:$PATH
start_site --etcd --target-v2 --tls
wait_until 15 run_etcdctl "$certs_directory/client/site-1/default" "$(get_endpoint gateway)" put key 1 || report_setup_error "the gateway serves no client"
identities=(bridge/site-1/bridge-1 gateway/site-1/gateway-2)
((is_control == 0)) || identities=(monitor/default)
writer_count=0
for identity in "${identities[@]}"; do
  run_etcdctl "$certs_directory/$identity" "$(get_endpoint gateway)" put key 2 >/dev/null 2>&1 && ((++writer_count))
done
echo "expected 0 of ${identities[*]} to write, got $writer_count"
exit $((writer_count > 0))
