#!/bin/bash
# Trigger: "member add n2" on a one-node cluster. CONTROL=1 adds a fourth node to three.
exec "$(dirname "$0")/run.sh" addition_cannot_be_undone.py "$@"
