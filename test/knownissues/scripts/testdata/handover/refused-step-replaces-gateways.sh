#!/bin/bash
# Trigger: after a retire and the runbook's "Dropping the source", `rollback all` is run with the kept earlier plan, and is refused.
#          The gateways are then restarted one at a time. CONTROL=1 gives that command the current plan.
exec "$(dirname "$0")/run_scenario.sh" refused_step_replaces_gateways.py "$@"
