#!/bin/bash
# Trigger: the new target is killed as the first seed of the next migration begins. CONTROL=1 kills it after that seed.
exec "$(dirname "$0")/run_scenario.sh" next_seed_stops_forwarding.py "$@"
