#!/bin/bash
# Trigger: a grant of 2 s through a gateway in front of etcd. CONTROL=1 requests 5 s.
# Run as root from the root of a checkout: short-ttl-not-raised.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" short_ttl_not_raised.py "$@"
