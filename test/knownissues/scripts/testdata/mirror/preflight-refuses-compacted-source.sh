#!/bin/bash
# Trigger: an idle source of etcd 3.4 has been compacted at its current revision. CONTROL=1 compacts one revision earlier.
# Run as root from the root of a checkout: preflight-refuses-compacted-source.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" preflight_refuses_compacted_source.py "$@"
