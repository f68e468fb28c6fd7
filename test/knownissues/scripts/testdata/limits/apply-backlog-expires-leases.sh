#!/usr/bin/env bash
# Trigger: for 10 s, 200 clients of one group repeat a put that is guarded by a compare of a prefix of 200,000 keys, with a deadline of 1 s.
#   CONTROL=1 compares one key. TIMEOUT_SECONDS=60 WRITER_COUNT=1000 LOAD_SECONDS=1 shows the lost leases without any deadline passing.
exec "$(dirname "$0")/run_case.sh" apply-backlog-expires-leases "$@"
