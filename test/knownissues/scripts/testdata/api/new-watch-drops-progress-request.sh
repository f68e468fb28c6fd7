#!/bin/bash
# Trigger: a progress request waits for a watch that is catching up. The client puts a key, and opens another watch on the stream at the next revision.
# CONTROL=1 omits the second watch.
source "$(dirname "$0")/harness.sh"
build_program progress_requester
start_site --minimal
creates_watch=true
((is_control == 0)) || creates_watch=false
"$WORK_DIRECTORY/progress_requester" --endpoint "$(get_endpoint source)" --create=$creates_watch
