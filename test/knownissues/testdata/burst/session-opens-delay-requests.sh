#!/bin/bash
# Usage, from the root of a checkout: session-opens-delay-requests.sh PATH_TO_CUTOVER_BINARY. session_opens_delay_requests.py describes the case.
exec "$(dirname "$0")/run.sh" session_opens_delay_requests.py "$@"
