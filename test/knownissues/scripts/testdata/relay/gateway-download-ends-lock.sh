#!/usr/bin/env bash
# Trigger: through a gateway, the holder of a lock with a TTL of 10 s reads 8 MB on a downlink of 2 Mbit/s. CONTROL=1 connects to the nodes.
exec "$(dirname "$0")/run_case.sh" gateway-download-ends-lock "$@"
