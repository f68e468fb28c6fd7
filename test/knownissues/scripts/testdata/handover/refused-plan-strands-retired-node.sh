#!/bin/bash
# Trigger: `seed` with the next migration's plan, before its target and bridges run, is refused. The present gateways are then
#          restarted one at a time. CONTROL=1 adds --dry-run to that step.
exec "$(dirname "$0")/run_scenario.sh" refused_plan_strands_retired_node.py "$@"
