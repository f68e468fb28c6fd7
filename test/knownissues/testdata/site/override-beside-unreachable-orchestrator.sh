#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" override_beside_unreachable_orchestrator "$@"
