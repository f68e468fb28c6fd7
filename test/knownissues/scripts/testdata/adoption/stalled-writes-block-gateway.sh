#!/bin/bash
# Trigger: the disks of a v2 target stall while 24 puts without a deadline reach one gateway. CONTROL=1 sends 4. The stall needs strace.
# Run as root from the root of a checkout: stalled-writes-block-gateway.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" stalled_writes_block_gateway.py "$@"
