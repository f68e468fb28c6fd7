#!/bin/bash
# Trigger: 8 clients watch a prefix with prev_kv by POST /v3/watch, and read at full speed. One request deletes 1,000,000 small keys in it.
# CONTROL=1 opens the same watches by gRPC. The script needs 6 GiB of memory.
source "$(dirname "$0")/harness.sh"
build_program range_reader
start_site --minimal
uses_http=true
((is_control == 0)) || uses_http=false
"$WORK_DIRECTORY/range_reader" --endpoint "$(get_endpoint source)" --pid "$(get_pid source-1)" --http=$uses_http --watch
