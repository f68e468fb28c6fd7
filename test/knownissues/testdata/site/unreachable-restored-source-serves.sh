#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" unreachable_restored_source_serves "$@"
