#!/bin/bash
# Trigger: the orchestrators stop between the drain and the handover of a promote, and clients then revoke 20 leases. CONTROL=1 stops them after the promote.
# Run as root from the root of a checkout: drain-blocks-writes.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" drain_blocks_writes.py "$@"
