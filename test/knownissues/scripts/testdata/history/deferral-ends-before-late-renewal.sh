#!/bin/bash
# Known issue. Promises a lease whose holder keeps renewing it does not expire in an overload.
# Trigger: ten clients of a group renew late, and an eleventh's renewals (TTL 6 s) do not arrive for 12.5 s. The ten become punctual after 6.5 s.
# With CONTROL=1 they stay late, and the deferral keeps the lease.
exec "$(dirname "$0")/run_scenario.sh" deferral_ends_before_late_renewal.py "$@"
