#!/bin/bash
# Trigger: the source is the primary, the seeded target's nodes are paused, and `cutover kv get` starts a new library client. CONTROL=1 pauses none.
GATEWAY_COUNT=${GATEWAY_COUNT:-0} exec "$(dirname "$0")/run_scenario.sh" paused_target_delays_new_client.py "$@"
