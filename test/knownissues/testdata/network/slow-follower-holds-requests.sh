#!/bin/bash
# Usage, from the root of a checkout: slow-follower-holds-requests.sh PATH_TO_CUTOVER_BINARY
VARIANT=follower_inbound exec "$(dirname "$0")/degraded-interface-stops-writes.sh" "$@"
