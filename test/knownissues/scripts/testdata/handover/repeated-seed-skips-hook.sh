#!/bin/bash
# Trigger: `seed` while the standby follows, and the plan names another bridge than the link. CONTROL=1 cancels the migration first.
exec "$(dirname "$0")/run_scenario.sh" repeated_seed_skips_hook.py "$@"
