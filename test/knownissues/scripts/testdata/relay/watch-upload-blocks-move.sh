#!/usr/bin/env bash
# Trigger: the group of a client with 20,000 watches and an uplink of 2 Mbit/s is moved. Opening those watches takes 5 s on that link.
# CONTROL=1 has 2,000 watches. DIRECT=0 uses the gateways, where the bug shows less often.
DIRECT=${DIRECT:-1} exec "$(dirname "$0")/run_case.sh" watch-upload-blocks-move "$@"
