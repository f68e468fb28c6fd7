# The proof of commitment depended on when the nodes were polled

A model reviewer restored a cluster and killed it again just after its first election. A read then returned the backup's uncommitted write, and a watch passed the lost one.
Model testers also suspected two relatives, which tests then confirmed: a crash during elections made acknowledged revisions uncertain, and copies of one directory
counted as distinct disks once they had joined.

## Cause

The proof used each log's last entry, the node's current term and the directory's owner. An election changes all three, and the first poll's result was only in memory.

## Fix

The log already records the node's term at each write. A node now reports, for each recent term, the last entry that it wrote in that term or the next. That is a fact about the past,
which no election changes. Unproven nodes write only in a fresh term, so they add no such entry before the restart command. Every proof is then true, and the leader takes the highest that its log holds.

A copied directory records where the copy ends, and no checkpoint is taken while a restart command may be due.

Saving the first proof in the identity was rejected on paper: a stale record needs a heuristic, and it does not help a crash during an election.

## Cost

Up to 16 entry ids in each answer to a poll.

## Test

`TestSecondCrashLeavesTheTailOfABackupUncertain`, `TestCrashDuringElectionsKeepsCommittedEntriesCertain`
