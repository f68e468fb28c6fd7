# A blocked standard error stopped the cluster

A model tester of consensus stalled the leader's log file, or the reader of its pipe. All five nodes hung and passed `/readyz`.

## Cause

The Raft loop wrote its log lines itself, and the timer's keepalives stood in for it without limit.

## Fix

Every server queues up to 4 MiB of lines for a separate goroutine, and counts those that it drops. Keepalives end once the loop has not ticked for 3 s.

## Cost

A killed process can lose its last lines. An exit waits up to 5 s for a blocked standard error.

## Test

`TestBlockedLogDestinationBlocksNoCaller`, `TestLeaderWithABlockedLoopIsReplaced`
