#!/bin/bash
# Trigger: a node with a full disk is cut off, removed, and connected again. CONTROL=1 leaves space on its disk. It shows on v2, the default VERSION.
exec "$(dirname "$0")/run.sh" removed_full_node_keeps_running.py "$@"
