# Full disks prevent an election, and a node's own log can keep its disk full (partly fixed)

**Found by** a model tester of consensus, and a model reviewer.

**Symptom.** With every disk full, the leader was restarted, and reads stopped until there was space. Separately, a node with a disk of 10 MiB
filled it with 12 MB of overwrites of one key. After a compaction the keys needed a few bytes, and the node still waited for space.

**Cause.** A vote and a new leader's first entry are log writes, and they queue behind the entry that did not fit. The log shrinks only after a checkpoint, which needs space first.

**Fix.** Two changes keep a node's own data from filling its disk. The default database limit is at most a quarter of the file system, so puts get the usual `NoSpace`, and deletes and compactions still commit.
A checkpoint starts once the log has grown by a quarter of the free space, and not only after 64 MiB. One node on a tmpfs, with puts of 100 kB and `--min-history 1s`, one run each:

| Load | Disk, MiB | Before | After | Due to |
|---|---|---|---|---|
| 900 new keys | 64 | stuck after 669 | 168 accepted, the rest refused; a delete made room | the limit |
| 4,000 puts of one key | 128 | stuck after 1,249 | all accepted | the checkpoints; no put was refused |
| The same | 256 | stuck after 2,577 | all accepted | the same |
| 900 puts of one key | 64 | stuck after 634 | stuck after 584 | Not traced. A base is rewritten only to free 32 MiB. |

A limit that follows the free space was rejected: another program's files on the leader would make it compact the history of the whole cluster.
A refusal before the log was too, because a retry of an applied write must get its recorded reply.

The election on full disks was not fixed at first. These designs were rejected on paper:

| Design | Why not |
|---|---|
| A reserve file that is deleted at `ENOSPC` | Client writes use it up, and the disk is full again before the election. |
| A reserve for votes only | The new leader must commit its whole log before it serves a read, so the followers must store that too: up to 128 MiB of uncommitted entries. |
| A reserve of that size, and a leader that holds commands once a quorum has used it | It could work. It takes that space on every node and a new protocol field, and on a shared file system another program takes the freed blocks. |
| A vote that is not synced | A node that restarts could vote twice in one term. |
| A full node erases itself and fetches a checkpoint | The disks of a cluster fill together, so a majority could erase the only copies. |

## Second attempt

[Puts now stop](../unfreed-space.md) while a quorum still has space, and refused ones reach the log without their values. That answers the first objection above, so [a reserve](full-disk-blocks-restart.md) was built.
With every disk filled by another program, a leader is now elected, and reads and renewals continue. Equal disks of 32 and 64 MiB no longer stay full.

Two cases remain. No data is lost in either, and both end when space is added.

| Case | Why |
|---|---|
| Other files keep a quorum's disks full until deletes and renewals have used the 6 MiB for entries, or take the freed blocks. | A new leader must commit an entry, so it needs space on a quorum. No finite reserve outlasts that. |
| One node's disk is smaller than the database that its peers accept: 10 MiB for 12 MB of history in the test. | It cannot store the log up to the compaction. The peers' checkpoints still hold that history, because they rewrite a base only to free 32 MiB, and it needs room for its old state beside them. |

**Tests.** `TestFullDisksWithoutAReservePreventNoElection` and `TestNodeWhoseLogHasFilledItsDiskCatchesUp` are expected to fail. `TestFullDisksPreventNoElection`, `TestPutsAreRefusedBeforeTheyFillTheDisk` and `TestCheckpointPrecedesALogThatWouldFillTheDisk` cover the fixes.

Since those fixes the node of the second test caught up in 6 of 36 attempts, which made the expected failure itself fail. Waiting until its disk was full changed nothing. The test now makes up to 12 attempts, and the issue shows if any fails.
