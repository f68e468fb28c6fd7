#!/bin/bash
# Trigger: a second migration, whose dedicated gateways still run with the first plan, as the runbook allows. After the promote the
#          target is cut off from the source, the bridges and the gateways for 25 s. CONTROL=1 restarts the gateways with the second plan.
#          ISOLATED=source cuts off the source instead, and leaves the retired nodes running.
exec "$(dirname "$0")/run_scenario.sh" old_plan_gateway_misleads_recovery.py "$@"
