#!/bin/bash
# Trigger: the source gets a stray revision while the replay of a holder's release is in flight, and the target is lost. CONTROL=1 omits the stray revision.
# Run as root from the root of a checkout: revert-reorders-lock-queue.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" revert_reorders_lock_queue.py "$@"
