#!/usr/bin/env bash
# Trigger: a client overwrites 100 keys of 1 MiB, 200 times a second, and compacts when it gets NoSpace, as docs/limits.md advises.
#   CONTROL=1 leaves that to the automatic compaction. KEEP_VALUE=1 sends no values. The run ends at MAX_MIB (4096).
exec "$(dirname "$0")/run_case.sh" compaction-bypasses-database-limit "$@"
