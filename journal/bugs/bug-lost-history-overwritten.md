# A node that missed a restore erased the only copy

Superseded: [a restarted quorum now waits for every member](../wait-for-every-member.md).

A model tester of consensus kept one node cut off until the restored cluster had trimmed its log. The node installed a checkpoint over the lost writes. A node that did exit erased them at its next start.

## Cause

The check needed an entry of the leader at or below the applied index, which a checkpoint does not supply. The applied index was only in memory.

## Fix

A checkpoint lists the first entry of each of the last 1,024 fresh terms, and the node checks those before it installs one. Each log record carries the commit index, and so does a last
record before the exit. Only this check reads it.

At first the stored index lagged by one write for as long as no other followed, so a lost history of one entry was overwritten however long ago it had been acknowledged.
Now a node whose commit index has not changed for 105 ms writes it by itself, and so does one that shuts down.

A node that crashed within that time and one sync after the first entry of the lost history still let the leader replace it. Its disk then equals that of a leader
that logged an entry and never committed it, which must rejoin unaided after a plain restart. Closing the interval takes a second sync before every reply.

So the node keeps both copies: before a leader of a fresh term replaces an entry, the appender syncs it to a file. That also covers a power loss, and a follower that never heard of the commit.

**Still open:** such a node rejoins instead of exiting, and only its log names the file.

Three other ways to store the index sooner were rejected on paper. A record without a sync makes a power loss likelier to leave a damaged end, and a later `ENOSPC` at a sync permanent.
A write from the Raft loop would let a stalled disk stop the node's heartbeats. An unsynced file that is written before each reply would let it stop the replies, and would not survive a power loss.

## Cost

A few bytes in each record, and one more sync after each burst of writes, behind which an entry may wait, and at a shutdown. A node that was stopped during a restore now exits too, and needs an empty directory.

A plain restart can leave a file that nobody needs. Under load, 40 restarts of a quorum with one node cut off beforehand, mostly the leader, left 23 files of at most 5.7 KB.
No node exited, and all 3,077 acknowledged puts were kept.

## Test

`TestNodeThatMissedARestoreNeverMixesHistories`, `TestIdleNodeStoresItsCommitIndex`, `TestStoppedNodeStoresItsCommitIndex`,
`TestLostEntryWithoutStoredCommitIndexIsSaved`, `TestOnlyEntriesBeforeAFreshTermArePossiblyLost`, `TestPowerLossKeepsSavedFile`

The script `first-lost-entry-is-overwritten.sh` kills the node at once. The file then holds the put, but the script requires the exit, and is expected to fail. Its control waits 0.5 s, which failed before.
