#!/bin/bash
# Trigger: a v2 target reaches --max-database-bytes after a promote from etcd, and then the source stops. CONTROL=1 stops at half the limit.
# Run as root from the root of a checkout: full-v2-blocks-detach.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" full_v2_blocks_detach.py "$@"
