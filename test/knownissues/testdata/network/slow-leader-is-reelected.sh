#!/bin/bash
# Usage, from the root of a checkout: slow-leader-is-reelected.sh PATH_TO_CUTOVER_BINARY
VARIANT=slow exec "$(dirname "$0")/degraded-interface-stops-writes.sh" "$@"
