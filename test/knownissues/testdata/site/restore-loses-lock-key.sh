#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" restore_loses_lock_key "$@"
