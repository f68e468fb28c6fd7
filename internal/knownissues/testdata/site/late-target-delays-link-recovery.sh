#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" late_target_delays_link_recovery "$@"
