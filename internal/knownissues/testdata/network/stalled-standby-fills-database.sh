#!/bin/bash
# Usage, from the root of a checkout: stalled-standby-fills-database.sh PATH_TO_CUTOVER_BINARY. stalled_standby_fills_database.py describes the case and its variants.
exec bash "$(dirname "$0")/run-scenario.sh" ledger_client stalled_standby_fills_database.py "$@"
