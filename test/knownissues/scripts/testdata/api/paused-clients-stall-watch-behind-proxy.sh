#!/bin/bash
# Trigger: clients reach a gateway through an HTTP/2 proxy with one connection to it. 24 `etcdctl watch` processes are paused while
# their key gets 30 MB. Another `etcdctl watch`, on another key, keeps running.
# CONTROL=1 pauses no client. REFERENCE=1 runs the trigger on stock etcd, and ROLE=source on a node.
source "$(dirname "$0")/harness.sh"
build_program http2_proxy
if [[ -n ${REFERENCE:-} ]]; then
  bin/etcd --data-dir "$WORK_DIRECTORY/etcd" >/dev/null 2>&1 &
  server_address=127.0.0.1:2379
else
  start_site --minimal
  server_address=$(get_endpoint "${ROLE:-gateway}")
fi
proxy_address=127.0.0.1:2479
"$WORK_DIRECTORY/http2_proxy" $proxy_address "$server_address" 2>/dev/null &
put_key() { bin/etcdctl --endpoints "$server_address" put "$@" >/dev/null; }
wait_until 20 bin/etcdctl --endpoints $proxy_address put ready 1 || report_setup_error "no answer through the proxy"

paused_pids=()
for _ in {1..24}; do
  bin/etcdctl --endpoints $proxy_address watch bulk >/dev/null 2>&1 &
  paused_pids+=($!)
done
bin/etcdctl --endpoints $proxy_address watch config >"$WORK_DIRECTORY/events" 2>&1 &
watcher_pid=$!
sleep 4
put_key config before
wait_until 5 grep -q before "$WORK_DIRECTORY/events" || report_setup_error "the running watch got no first event"

((is_control == 1)) || kill -STOP "${paused_pids[@]}"
for _ in {1..30}; do head -c 1000000 /dev/zero | tr '\0' x | put_key bulk || report_setup_error "a put failed"; done
sleep 3
put_key config after
has_event_or_ended() { grep -q after "$WORK_DIRECTORY/events" || ! kill -0 $watcher_pid; }
if wait_until 45 has_event_or_ended; then
  echo "expected the running watch to get its event or to end within 45 s, got: $(tail -n1 "$WORK_DIRECTORY/events")"
  exit 0
fi
echo "expected the running watch to get its event or to end within 45 s, got neither"
exit 1
