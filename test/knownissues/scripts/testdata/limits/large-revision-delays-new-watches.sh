#!/usr/bin/env bash
# Trigger: 1,000 clients of one group watch a prefix, whose 100,000 keys are deleted in one request. CONTROL=1 watches one of the keys.
exec "$(dirname "$0")/run_case.sh" large-revision-delays-new-watches "$@"
