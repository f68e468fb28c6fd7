#!/bin/bash
# Trigger: etcd has its default --max-txn-ops, and etcdctl make-mirror, which batches 128 operations, copies a range delete of 200 keys to a gateway. CONTROL=1 copies to a member.
# Run as root from the root of a checkout: preflight-accepts-default-txn-limit.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" preflight_accepts_default_txn_limit.py "$@"
