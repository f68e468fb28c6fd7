#!/bin/bash
# Trigger: the followers and then the leader get SIGTERM, the former leader's disk fills, and all nodes start again.
#   CONTROL=1 fills a follower's disk instead. SIZE=3 (default) or 5; VERSION=v1 or v2 (default).
exec "$(dirname "$0")/run.sh" full_disk_blocks_restart.py "$@"
