# Detecting that a quorum's disks may be old

## Problem

An old copy of a disk passes every check. After a restore of a majority, a cluster went on from the backup without a trace, and reused revisions
and fencing tokens. No disk can show the difference between that and a power cut. Only processes that kept running can, if there are
enough of them to intersect every quorum.

## Who proposes the command

| Option | Result |
|---|---|
| Each unproven node proposes one | Five for one restart. Queued client writes can also precede them, and then reuse revisions. |
| The entry lists the processes that it covers, and each node waits to apply its own | A node that catches up from a checkpoint never sees the entry. |
| A flag in the handshake | It goes out of date while the connection lasts. |
| A flag in each stamp; the leader appends the command first, and holds reads until it commits | Chosen. Any read barrier then proves a node, and a leader reads the stamp of every member of its quorums. |

The first three were rejected on paper.

- One command for each term is not enough. A leader that kept running may hold a command that the lost history had too. A command covers only the
  processes that were known before it was made. The poll exchanges process ids for this, so a node that is still loading its checkpoint is covered.
- A stamp counts only in the term in which it arrived. Followers do not talk to each other, so an old flag would cause a command at the next ordinary election.
- A vouched node vouches once its log has reached the floor, not once it has applied it. Otherwise the last node of a new cluster could be unproven.

Whole restarts of 1, 3 and 5 nodes under the race detector gave exactly one command in 180 of 180 runs, and in 90 of 90 with the election below. We had
expected a fifth node that starts during the first commit to cause a second one, and had designed a second poll for it. It was not needed.

## A node that missed the restore

With a cold backup at term 5, both the lost history and the new one continue in term 6. A node that was absent from the restore then matches the
new leader's log by term and index, with other contents. With a higher term it can be elected instead.

| Option | Result |
|---|---|
| Refuse at the poll if the checkpoint is past the peers' log, or the term above theirs | Built first. It misses a running node, equal terms, and a new history that has grown past the checkpoint. |
| Store the ids of restarts in the log, checkpoints and transfers | Exact for a starting node, but three formats change, and a running node still escapes. |
| Each unproven node raises its term at its start | A slow node then deposes the leader, which costs an election timeout. |
| The leader holds one more election, in a term from the clock | Chosen. It took about 1 ms on a local topology. |

Terms are then unique across histories, so Raft replaces whatever the node has not applied. What it has applied shows as an entry of the leader
with a higher term at or below its applied index, and the node stops. The read index is checked too, because its reply can overtake the first append.

## Model

`TestModelRecordsEveryRestoreOfAMajority` restores a majority three times for each seed, with a running minority that may hold the leader. A leader that
passes reads must hold every entry that was ever committed, or a later restart command. It passes 1,000 seeds, and fails within 200 without any one of three rules.

## What remains

Entries that are in the leader's log before the restart command commit before it. If they were uncommitted in the backup, or a leader that kept
running took them while it was cut off, the lost history may have used their indexes for others.
