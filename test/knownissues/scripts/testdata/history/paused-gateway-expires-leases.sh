#!/bin/bash
# Known issue. Promises with one process failed, reads stay available and a renewed lease does not expire.
# Trigger: one of two dedicated gateways is paused for 12 s under clientv3 clients with default settings. CONTROL=1 pauses none.
exec "$(dirname "$0")/run_scenario.sh" paused_gateway_expires_leases.py "$@"
