#!/bin/bash
# Trigger: a client with discovery lists only n5, and "member remove n5" is the first change of a cluster without a topology.
#   CONTROL=1 removes n4 first. VERSION=v1 or v2 (default).
LOAD_PROGRAM=holder exec "$(dirname "$0")/run.sh" first_removal_strands_clients.py "$@"
