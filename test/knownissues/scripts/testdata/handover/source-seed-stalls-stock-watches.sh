#!/bin/bash
# Trigger: after the move and the promote, `seed --replace-plan` with an added bridge copies KEY_COUNT keys (default 500000) to the
#          source again. With AUTOMATIC=1 that seed follows an outage of the bridges past the retention limit. CONTROL=1 causes no seed.
exec "$(dirname "$0")/run_scenario.sh" source_seed_stalls_stock_watches.py "$@"
