#!/bin/bash
# Trigger: three nodes with default flags on disks of 768 MiB. A client overwrites 600 keys of 100 KiB, 300 times a second, and
#   compacts every 2 s, so that the database stays below half of its limit. CONTROL=1 leaves out the compactions.
#   VERSION=v1 or v2 (default); DISK_MEBIBYTES, RATE and KEY_COUNT change the sizes. Needs about 6 GiB of memory.
exec "$(dirname "$0")/run.sh" compacted_history_fills_disk.py "$@"
