#!/bin/bash
# Trigger: the plan has no gateway. `etcdctl watch` and a library client reach the source through an HTTP/2 proxy with one connection to it.
# CONTROL=1 gives the library client the node's own address.
source "$(dirname "$0")/harness.sh"
build_program http2_proxy
start_site --minimal
sed -i '/^ *gateway:/d' "$site_directory/plan.yaml"
kill -KILL "$(get_pid bridge-1)"
sleep 1
start_site
! grep -q 'gateway:' "$site_directory/plan.yaml" || report_setup_error "the plan still has a gateway"
proxy_address=127.0.0.1:2479
"$WORK_DIRECTORY/http2_proxy" $proxy_address "$(get_endpoint source)" 2>/dev/null &
wait_until 20 bin/etcdctl --endpoints $proxy_address put key 1 || report_setup_error "no answer through the proxy"

library_address=$proxy_address
((is_control == 0)) || library_address=$(get_endpoint source)
sed "s/$(get_endpoint source)/$library_address/" "$site_directory/plan.yaml" >"$WORK_DIRECTORY/client-plan.yaml"
"$cutover" kv watch key --plan "$WORK_DIRECTORY/client-plan.yaml" >"$WORK_DIRECTORY/library.log" 2>&1 &
bin/etcdctl --endpoints $proxy_address watch key >"$WORK_DIRECTORY/stock.log" 2>&1 &
sleep 2
run_command seed --replace-plan; run_command move all; run_command promote
bin/etcdctl --endpoints $proxy_address put key promoted >/dev/null
wait_until 5 grep -q promoted "$WORK_DIRECTORY/stock.log" || report_setup_error "etcdctl watch got no event"
wait_until 5 grep -q promoted "$WORK_DIRECTORY/library.log" || report_setup_error "cutover kv watch got no event"

output=$(timeout 60 "$cutover" retire --yes --plan "$site_directory/plan.yaml" 2>&1)
exit_code=$?
tail -n1 <<<"$output"
sleep 3
run_command kv put key last
result=received
wait_until 10 grep -q last "$WORK_DIRECTORY/stock.log" || result=missed
echo "expected retire to be refused with exit code 1 and etcdctl watch to get the next event, got exit code $exit_code and the event $result"
[[ $exit_code == 1 && $result == received ]]
