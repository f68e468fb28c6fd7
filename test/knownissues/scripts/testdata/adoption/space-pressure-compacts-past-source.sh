#!/bin/bash
# Trigger: v2 is the primary and 78% full, which preflight accepts. The source is down for 45 s, with five small puts a second. CONTROL=1 fills 50%.
# Run as root from the root of a checkout: space-pressure-compacts-past-source.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
exec "$(dirname "$0")/run_case.sh" space_pressure_compacts_past_source.py "$@"
