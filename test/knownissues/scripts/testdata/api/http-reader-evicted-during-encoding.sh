#!/bin/bash
# Trigger: one client reads 2,000,000 small keys by POST /v3/kv/range, while another reads them by gRPC and so waits for the pool.
# CONTROL=1 sends the first client's range by gRPC. The script needs 5 GiB of memory.
source "$(dirname "$0")/harness.sh"
build_program range_reader
start_site --minimal
uses_http=true
((is_control == 0)) || uses_http=false
"$WORK_DIRECTORY/range_reader" --endpoint "$(get_endpoint source)" --http=$uses_http
