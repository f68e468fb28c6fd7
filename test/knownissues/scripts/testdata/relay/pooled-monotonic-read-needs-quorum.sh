#!/usr/bin/env bash
# Trigger: library clients speak the v1 protocol to a gateway, as on a bridge's gateway or with the library of v0.2.0. The cluster loses its quorum,
# and 3,000 linearizable reads of another client wait. CONTROL=1 omits those reads.
exec "$(dirname "$0")/run_case.sh" pooled-monotonic-read-needs-quorum "$@"
