#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" new_client_uses_foreign_keyspace "$@"
