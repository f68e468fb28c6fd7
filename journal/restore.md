# A restore is a command, not a restart

## Problem

Restoring copied directories looked like a power loss. So a backup's uncommitted writes kept revisions that the lost history had given to others, a clock that was
behind reused fencing tokens, a lost lock key left two holders, and a source from before its migration became a second primary.

## Online or offline

| Option | For | Against |
|---|---|---|
| Write each node's directory, as `etcdutl` does | no running cluster | One run for each node, all of which must choose the same jump, epoch and branch; no view of the nodes' clocks or of the other cluster |
| Stage an image on a running empty cluster, as a seed does | one command; both disk formats, restarts and a node that lacks the image already work | every node must run |

The second needed one new rule in the state machine: an empty cluster may await an image. The command builds the finished state, so the jump, the compaction,
the revoked leases and the lock delay appear in one log entry, and there is no partly restored state to reason about.

## The other cluster

"It answers and is not the primary" is not enough. A sync standby can become the primary a second later by a forced rollback, and a standby that holds later writes
is a better source than any backup. So the restore refuses a standby that holds more, and otherwise fences it, with the new epoch, before its last step.
With `--endpoints` nothing is known: a backup from before a migration names no other cluster. That form needs `--sole-cluster`.

## The uncommitted tail of a directory

| Option | Result |
|---|---|
| Drop it | Loses acknowledged writes: the stored commit index trails them. |
| Jump, then apply it | A compare of `mod_revision` against an earlier write of the tail fails, although it had succeeded and may have been acknowledged. |
| Apply it as it was, then renumber the revisions that it gave to keys | chosen: every effect is kept, in order, and no number is shared with a lost history |

The new numbers go by rank, because a tail can hold a jump of its own.

## Retries

A backup has no recorded replies. The image sets the horizon of evicted writers instead, so the existing rule gives every earlier write an unknown outcome.

## What went wrong

An imported snapshot of stock etcd began its branch at sequence 0. An empty standby is at sequence 0 too, with another digest, so the first seed was quarantined as a fork.
No unit test saw it; the Kubernetes test did. The file now counts as one change.

## Speed

The target was half of the time of `etcdutl snapshot restore` and etcd's boot, for 2M keys of 256 B and 60,000 leases on the same 4 cores. Each cell is seconds, and in
parentheses the CPU seconds stolen from the whole machine meanwhile. The runs alternated in the order of the columns.

| Run | etcd 3.7.4 | restore v1 | import v1 | restore v2 | import v2 |
|---|---|---|---|---|---|
| 1 node, disk paced | 23.7 (19.9) | 12.8 (3.4) | 14.0 (2.3) | 12.5 (4.5) | 13.7 (4.3) |
| 1 node | 19.7 (5.6) | 9.4 (1.8) | 11.6 (4.6) | 9.7 (1.3) | 9.9 (1.2) |
| 1 node | 21.0 (2.9) | 10.4 (0.8) | 8.4 (0.3) | 9.5 (0.4) | 10.5 (0.4) |
| 1 node | 18.4 (3.2) | 11.3 (10.0) | 11.2 (5.2) | 9.8 (0.7) | 9.9 (0.6) |
| 3 nodes | 21.5 (1.3) | 9.5 (1.0) | 8.2 (0.9) | 11.1 (7.8) | 12.8 (13.5) |

The pacer of background writes starts at 32 MB/s to protect a log that a restoring node does not use. I expected it to be half of the time; suspending it gained about 3 s of 13.
The medians then are 19.7 and 9.9 s: the target is met only just, and single pairs range from 1.6 to 2.6 times. Three nodes take no longer than one, so the command is the limit.
Reading and indexing the file, on one thread, took 4 to 5 s of it. So the index is now sorted on all cores:

| Run, 3 nodes | etcd 3.7.4 | restore v1 | import v1 | restore v2 | import v2 |
|---|---|---|---|---|---|
| 1 | 22.5 (3.5) | 8.3 (2.2) | 8.4 (0.7) | 7.0 (0.1) | 7.3 (0.2) |
| 2 | 24.7 (7.6) | 9.8 (2.2) | 8.9 (0.2) | 6.5 (0.1) | 7.3 (0.2) |
| 3 | 21.7 (1.3) | 10.8 (2.9) | 18.9 (16.5) | 17.8 (7.2) | 20.5 (6.5) |

The medians are 22.5 and 8.6 s, or 2.6 times. The last three loads missed the target. Much CPU was stolen during them and other jobs shared the disk, but I did not find the cause.
Hashing beside the scan was not tried.

Writes at 2,000/s on three v1 nodes, timed from when each was due, before the parallel sort. The backup's command, its `fsync` of 750 MB and its verification shared the nodes' cores and disk.

| Run | Without: median, p99, longest in ms (stolen s) | During a backup | Backup | Verify |
|---|---|---|---|---|
| 1 | 3.0, 12.2, 27 (14.9) | 2.5, 23.3, 93 (0.6) | 17.5 s | 3.7 s (0.1) |
| 2 | 2.1, 6.1, 34 (0.8) | 2.2, 14.9, 121 (1.4) | 17.6 s | 4.6 s (0.3) |
| 3 | 2.2, 12.6, 82 (6.5) | 3.2, 64.5, 174 (18.0) | 22.1 s | 5.1 s (1.0) |
