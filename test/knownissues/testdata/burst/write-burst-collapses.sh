#!/bin/bash
# Usage, from the root of a checkout: write-burst-collapses.sh PATH_TO_CUTOVER_BINARY. write_burst_collapses.py describes the case.
exec "$(dirname "$0")/run.sh" write_burst_collapses.py "$@"
