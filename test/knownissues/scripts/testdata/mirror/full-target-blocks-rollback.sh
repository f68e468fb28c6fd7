#!/bin/bash
# Trigger: after the promote the target reaches its quota, while the source has room and holds every write. CONTROL=1 gives the target room too.
# Run as root from the root of a checkout: full-target-blocks-rollback.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" full_target_blocks_rollback.py "$@"
