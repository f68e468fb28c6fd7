#!/bin/bash
# Trigger: in sync mode a burst of large puts takes both clusters to their quotas. CONTROL=1 sends it before the seed, so that only the source fills.
# Run as root from the root of a checkout: full-clusters-block-reads.sh PATH_TO_CUTOVER_BINARY. Exit 0 = promise held, 1 = bug, 2 = setup failed.
# In some runs the target fills first, so that the source raises no alarm. That setup is repeated.
for _ in 1 2 3 4 5; do
	"$(dirname "$0")/run_case.sh" full_clusters_block_reads.py "$@"
	exit_code=$?
	((exit_code != 2)) && break
done
exit $exit_code
