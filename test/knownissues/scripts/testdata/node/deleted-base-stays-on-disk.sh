#!/bin/bash
# Trigger: 1,000 keys of 100 KiB that are in the base, as after a seed or a rewrite, are deleted and compacted.
#   CONTROL=1 writes the same bytes to one key.
exec "$(dirname "$0")/run.sh" deleted_base_stays_on_disk.py "$@"
