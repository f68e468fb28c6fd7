#!/bin/bash
# Trigger: a stock client and library clients reach a v1 node through an HTTP/2 proxy with one connection to it.
# A call of the Lock service is waiting when `cutover kv get` runs and exits normally.
# CONTROL=1 runs `cutover kv get` against the node's own address.
source "$(dirname "$0")/harness.sh"
build_program http2_proxy
start_site --minimal
proxy_address=127.0.0.1:2479
"$WORK_DIRECTORY/http2_proxy" $proxy_address "$(get_endpoint source)" 2>/dev/null &
wait_until 20 bin/etcdctl --endpoints $proxy_address put key 1 || report_setup_error "no answer through the proxy"
post_json() { curl -sS --fail-with-body --noproxy '*' --http2-prior-knowledge --max-time 30 "http://$proxy_address/v3/$1" -d "$2"; }
holder_key=$(post_json lock/lock '{"name":"bG9jaw=="}' | jq -er .key) || report_setup_error "the first Lock failed"
post_json lock/lock '{"name":"bG9jaw=="}' >"$WORK_DIRECTORY/waiter.log" 2>&1 &
waiter_pid=$!
sleep 1

library_address=$proxy_address
((is_control == 0)) || library_address=$(get_endpoint source)
"$cutover" kv get key --endpoints "$library_address" --protocol v1 >/dev/null || report_setup_error "cutover kv get failed"
sleep 2
post_json lock/unlock "{\"key\":\"$holder_key\"}" >/dev/null || report_setup_error "Unlock failed"
wait $waiter_pid
exit_code=$?
echo "expected the other client's waiting Lock to succeed, got: $(head -c 200 "$WORK_DIRECTORY/waiter.log" | tr '\n' ' ')"
exit $((exit_code != 0))
