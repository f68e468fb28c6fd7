#!/usr/bin/env bash
# Trigger: clients reach two gateways only through one address of haproxy, whose check of /readyz omits a failed gateway after about 2 s.
# One gateway is cut off from the nodes, or with PAUSE=1 paused. CONTROL=1 gives haproxy one address for each gateway.
exec "$(dirname "$0")/run_case.sh" gateway-fault-behind-one-address "$@"
