#!/usr/bin/env bash
# Trigger: 1,000 stock clients each send one transaction with a put and a range of 200,000 keys, whose reply is within its limit.
#   CONTROL=1 sends the put and the range as two requests. The run ends at MAX_MIB (4096).
exec "$(dirname "$0")/run_case.sh" write-replies-exhaust-memory "$@"
