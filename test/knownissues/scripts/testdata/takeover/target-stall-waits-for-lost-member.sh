#!/bin/bash
# Trigger: the machine of the source's leader is lost; the target later stalls for 2.5 s and returns; then both bridges stop. CONTROL=1 kills only the leader's process.
# Run as root from the root of a checkout: target-stall-waits-for-lost-member.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" target_stall_waits_for_lost_member.py "$@"
