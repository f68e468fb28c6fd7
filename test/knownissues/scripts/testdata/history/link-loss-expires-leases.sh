#!/bin/bash
# Known issue. Promises no outage for clients, and a renewed lease does not expire.
# Trigger: in sync mode, without a dedicated gateway, the packets between the bridges and the source are dropped. CONTROL=1 drops none.
GATEWAY_COUNT=0 exec "$(dirname "$0")/run_scenario.sh" link_loss_expires_leases.py "$@"
