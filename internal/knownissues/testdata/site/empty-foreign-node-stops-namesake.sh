#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" empty_foreign_node_stops_namesake "$@"
