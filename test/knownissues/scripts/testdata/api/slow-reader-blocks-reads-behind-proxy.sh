#!/bin/bash
# Trigger: clients reach a gateway through an HTTP/2 proxy with one connection to it. One client requests 50 MB and
# stops reading. Another then reads one value of 100 kB.
# CONTROL=1 lets the first client read its reply. REFERENCE=1 runs the trigger on stock etcd.
source "$(dirname "$0")/harness.sh"
build_program http2_proxy
if [[ -n ${REFERENCE:-} ]]; then
  bin/etcd --data-dir "$WORK_DIRECTORY/etcd" >/dev/null 2>&1 &
  server_address=127.0.0.1:2379
else
  start_site --minimal
  server_address=$(get_endpoint gateway)
fi
proxy_address=127.0.0.1:2479
"$WORK_DIRECTORY/http2_proxy" $proxy_address "$server_address" 2>/dev/null &
put_value() { head -c "$2" /dev/zero | tr '\0' x | bin/etcdctl --endpoints $proxy_address put "$1" >/dev/null; }
wait_until 20 put_value small 100000 || report_setup_error "no answer through the proxy"
for index in {1..50}; do put_value "/k/$index" 1000000 || report_setup_error "a put failed"; done

# This is one gRPC message with the RangeRequest of the prefix /k/.
request_range() {
  printf '\0\0\0\0\x0a\x0a\x03/k/\x12\x03/k0' | curl -s --noproxy '*' --http2-prior-knowledge -H 'content-type: application/grpc' -H 'te: trailers' \
    --data-binary @- "http://$proxy_address/etcdserverpb.KV/Range"
}
if ((is_control == 1)); then consumer=(wc -c); else consumer=(sleep 200); fi
request_range | { head -c 1000 >"$WORK_DIRECTORY/reply"; "${consumer[@]}" >/dev/null; } &
wait_until 20 test -s "$WORK_DIRECTORY/reply" || report_setup_error "the large range got no reply"
sleep 5
result=succeeded
bin/etcdctl --endpoints $proxy_address --command-timeout 30s get small >/dev/null 2>&1 || result=failed
echo "expected the other client's read of 100 kB to succeed within 30 s, and it $result"
[[ $result == succeeded ]]
