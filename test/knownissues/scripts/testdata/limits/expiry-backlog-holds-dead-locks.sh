#!/usr/bin/env bash
# Trigger: for 40 s one group grants 8,000 leases a second with a TTL of 5 s and lets them expire; then a lock holder of that group exits.
#   CONTROL=1 grants 4,000 a second.
exec "$(dirname "$0")/run_case.sh" expiry-backlog-holds-dead-locks "$@"
