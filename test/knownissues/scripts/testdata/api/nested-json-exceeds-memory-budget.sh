#!/bin/bash
# Trigger: 600 connections repeat a POST /v3/kv/txn of 99 kB with 3,300 nested transactions, on an empty store.
# CONTROL=1 sends 3,300 transactions side by side. The script needs 6 GiB of memory.
source "$(dirname "$0")/harness.sh"
start_site --minimal
python3 - "$(get_endpoint source)" "$(get_pid source-1)" "$is_control" <<'PYTHON'
import http.client, os, sys, threading, time

TXN_COUNT, CONNECTION_COUNT, DURATION_SECONDS = 3300, 600, 60
MAX_RESIDENT_MIB, ABORT_RESIDENT_MIB = 4096, 5120
endpoint, pid, is_control = sys.argv[1:]
body = '{"success":[{"request_txn":' * TXN_COUNT + "{}" + "}]}" * TXN_COUNT
if is_control == "1":
    body = '{"success":[' + ",".join(['{"request_txn":{"success":[]}}'] * TXN_COUNT) + "]}"
statuses = []


def repeat_request():
    connection = http.client.HTTPConnection(endpoint)
    while True:
        try:
            connection.request("POST", "/v3/kv/txn", body)
            response = connection.getresponse()
            response.read()
            statuses.append(response.status)
        except OSError:
            connection.close()
        time.sleep(0.5)


for _ in range(CONNECTION_COUNT):
    threading.Thread(target=repeat_request, daemon=True).start()
deadline, peak_mib = time.monotonic() + DURATION_SECONDS, 0
while time.monotonic() < deadline and peak_mib < ABORT_RESIDENT_MIB:
    with open(f"/proc/{pid}/statm") as statistics:
        peak_mib = max(peak_mib, int(statistics.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20)
    time.sleep(0.02)
if 400 not in statuses and peak_mib < MAX_RESIDENT_MIB:
    print("expected a working setup, got: no request was refused with status 400", flush=True)
    os._exit(2)
print(f"expected the node to stay below {MAX_RESIDENT_MIB} MiB, got {peak_mib} MiB after {len(statuses)} requests (the run ends at {ABORT_RESIDENT_MIB} MiB)", flush=True)
os._exit(int(peak_mib >= MAX_RESIDENT_MIB))
PYTHON
