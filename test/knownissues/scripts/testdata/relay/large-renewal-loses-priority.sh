#!/usr/bin/env bash
# Trigger: a client with 2,000 leases of 10 s puts 40 values of 1 MB at once on an uplink of 10 Mbit/s. CONTROL=1 has 100 leases.
exec "$(dirname "$0")/run_case.sh" large-renewal-loses-priority "$@"
