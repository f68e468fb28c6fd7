#!/bin/bash
# Usage, from the root of a checkout: leader-inbound-mtu-stops-writes.sh PATH_TO_CUTOVER_BINARY
VARIANT=inbound exec "$(dirname "$0")/degraded-interface-stops-writes.sh" "$@"
