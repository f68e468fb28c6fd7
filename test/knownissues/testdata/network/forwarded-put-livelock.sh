#!/bin/bash
# Usage, from the root of a checkout: forwarded-put-livelock.sh PATH_TO_CUTOVER_BINARY. forwarded_put_livelock.py describes the case; CONTROL=1 omits its trigger.
exec "$(dirname "$0")/run-scenario.sh" load_client forwarded_put_livelock.py "$@"
