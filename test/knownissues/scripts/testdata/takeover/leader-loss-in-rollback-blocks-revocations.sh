#!/bin/bash
# Trigger: the machine of the source's leader loses power in the drain of rollback all. CONTROL=1 kills only its process.
# Run as root from the root of a checkout: leader-loss-in-rollback-blocks-revocations.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" leader_loss_in_rollback_blocks_revocations.py "$@"
