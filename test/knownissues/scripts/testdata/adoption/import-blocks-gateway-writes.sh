#!/bin/bash
# Trigger: after the retire, v2 is moved to new disks by cutover backup and cutover import, while the migration's gateways serve it. CONTROL=1 then puts one key with the library.
# Run as root from the root of a checkout: import-blocks-gateway-writes.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" import_blocks_gateway_writes.py "$@"
