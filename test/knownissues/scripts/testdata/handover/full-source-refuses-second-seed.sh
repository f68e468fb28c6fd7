#!/bin/bash
# Trigger: the source is full, and the target has far more room. `seed`, `cancel`, `seed`. CONTROL=1 leaves the source half empty.
exec "$(dirname "$0")/run_scenario.sh" full_source_refuses_second_seed.py "$@"
