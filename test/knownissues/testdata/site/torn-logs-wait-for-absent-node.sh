#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" torn_logs_wait_for_absent_node "$@"
