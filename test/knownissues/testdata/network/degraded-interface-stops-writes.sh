#!/bin/bash
# Usage, from the root of a checkout: degraded-interface-stops-writes.sh PATH_TO_CUTOVER_BINARY
# The leader's interface carries 2 Mbit/s. VARIANT=slow: 1 Mbit/s. VARIANT=leader: it drops outgoing packets over 1400 bytes. VARIANT=follower: a follower's does.
# VARIANT=inbound: such packets to the leader are dropped. CONTROL=1 injects no fault.
NODE_COUNT=5 exec "$(dirname "$0")/run-scenario.sh" core_client degraded_interface_stops_writes.py "$@"
