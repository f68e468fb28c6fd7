#!/bin/bash
# Trigger: 8 clients read all of 2,000,000 small keys at once by POST /v3/kv/range, and read their replies at full speed.
# CONTROL=1 sends the same ranges by gRPC. The script needs 6 GiB of memory.
source "$(dirname "$0")/harness.sh"
build_program range_reader
start_site --minimal
uses_http=true
((is_control == 0)) || uses_http=false
"$WORK_DIRECTORY/range_reader" --endpoint "$(get_endpoint source)" --pid "$(get_pid source-1)" --http=$uses_http
