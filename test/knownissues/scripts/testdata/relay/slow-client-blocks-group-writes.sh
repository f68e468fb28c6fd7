#!/usr/bin/env bash
# Trigger: through a gateway, one client reads 40 MB on a downlink of 20 Mbit/s, and meanwhile puts two values of 1.4 MB with ReturnPrevious.
# CONTROL=1 omits ReturnPrevious.
exec "$(dirname "$0")/run_case.sh" slow-client-blocks-group-writes "$@"
