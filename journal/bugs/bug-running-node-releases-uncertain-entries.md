# Running nodes released what an unproven quorum had committed

Three model testers found it: of consensus, of migrations, and of the clients' record. Three of five nodes were restored while two kept running.
A put was lost, one lock had two holders with one token, and watches skipped an event. After a plain restart of three followers,
acknowledged revisions read as compacted and watches ended.

## Cause

The restarted quorum commits its leader's log before the restart command. Results of writes ignored `Recovering`. A running follower
never entered that state at all, because followers do not exchange stamps.

## Fix

- Unproven nodes take part in a commit only in a fresh term, which is at least 9 above the previous one. A node whose term gets that far ahead
  of its last committed entry is recovering until a read barrier passes.
- Each view of the store records whether the node was recovering. No reply, read, event, change, acknowledgement or confirmation comes from such a view.
- A former leader that still runs tells the candidates how far it committed. The winner drops the rest of that term, and the proposers repeat those writes after the jump.

## What failed

A flag in the leader's stamps was rejected on paper: a follower that returns from a partition later applies the same entries, under a leader that has nothing pending.

Holding the result is not enough, because the retry then gets the recorded reply with the same revision. We first answered every such retry with an unknown outcome;
see [the remaining bug](bug-uncertain-revision-keeps-its-number.md).

## Cost

One more read barrier for a node that has missed 9 terms. A node of the previous release keeps the bug until it is upgraded.

## Test

`TestRunningNodesRecoverBeforeTheyApplyAnUncertainEntry`, `TestRunningLeaderAcknowledgesNoUncertainRevision`.
With 6,000 seeds of each model, the package's tests dropped 8,436 tails and violated no invariant.
