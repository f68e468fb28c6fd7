#!/bin/bash
# Trigger: a backup of 50 MB is read at 500 kB/s, while a client overwrites the keys at 6 MB/s and compacts every 5 s.
#   The disks have 640 MiB. CONTROL=1 reads it at full speed. VERSION=v1 or v2 (default).
exec "$(dirname "$0")/run.sh" slow_backup_fills_disk.py "$@"
