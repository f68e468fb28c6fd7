#!/usr/bin/env bash
# Trigger: every fifth fdatasync takes 10 ms longer, while clients overwrite 800 MB of keys at 24 MB/s and compact every 5 s.
#   CONTROL=1 runs under strace too, without the delay.
exec "$(dirname "$0")/run_case.sh" disk-jitter-retains-history "$@"
