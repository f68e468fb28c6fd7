# Uncertain revisions, and a source from before its migration

## An uncommitted entry in a backup

A leader appends a write, a backup copies its disk, and another leader gives that revision to another write. After a restore the first log is the longest,
so Raft commits the entry before the restart command. The gap then began one revision too late: a watch whose cursor was the lost write continued without
an error, and a read at that revision returned the other write. `TestUncommittedEntryOfABackupIsNotTakenForTheLostWrite` showed both on real nodes.

The commit index is not stored, so one disk cannot tell this entry from an acknowledged write just before a power cut.

| Option | Verdict |
|---|---|
| Drop or renumber the tail | Loses an acknowledged write if one of its three holders also returns with an old disk, which is promised to be safe. |
| Everything after the checkpoint, or after a commit index carried in the entries, is uncertain | Sound, but after every power cut the watches at the head, which are most, would read their scopes again. |
| Store the commit index | One more write for each entry, and a power cut loses it unless it is synced. |
| Jump at every election, as ZooKeeper's zxid does | The only option that also keeps the *number* from being reused. But every election would raise the revision to the clock, use up one of 32 branches, and make a job that compacts to "head minus 10,000" drop all history. |
| Detect a copied directory by its inode | Misses a snapshot of the block device. |
| Prove commitment from the logs' ends, which the poll at each start already collects | Chosen. |

An entry is proven if a quorum of distinct disks held it, at terms no higher than its own plus one (`findCommittedIndex`). After a plain restart of all nodes,
that includes every entry that a client can have seen, so the rule costs nothing. The restart command names the first revision after the proven index,
and the gap records it. It took four more pieces than we expected:

- With four of five nodes, an entry on two of them is ambiguous, and killing and starting five processes in order produces just that. A node then polls for up to 1 s more.
- The manual tells operators to copy a surviving directory over lost ones, which forges a quorum. A directory now names its owner.
- The check applies only to the cursor that a client names. Applied to every scan, it would end a watch whose page happened to stop in the tail.
- A replaying node advanced its watches through the tail before the restart command marked it. A recovering node now delivers nothing.

A wrong guess: we thought that a late poll could only prove too much, and let the lowest result count. In a run of `all-processes-killed`, two nodes polled 60 ms after the other three had moved
to the clock's term. Their reports proved nothing, so everything after the checkpoint became uncertain, and 11,980 watches were compacted after a plain restart. A node now takes the result of
a peer that polled earlier and is still unproven. Commit `5ebb80e` later removed the test of that rule.

The leader applies its whole log before it proposes the restart command, because only the state machine knows which revisions the tail took.

**What remains.** The write keeps its revision, so a version or a fencing token can equal one of the lost history. If the quorum stops again between its first
election and the restart command, the second poll finds the tail on a quorum. Storing the doubt would close that, but a node that carried a stale record into a
much later restart would make a day of history uncertain. An async standby that holds the lost write and nothing after it diverges at the jump, and is seeded
without a quarantine. The simulation has one committed log for each cluster, so it cannot produce any of this.

## A source restored from before its migration

It resumes after 1 s unless the orchestrator or a bridge fences it. No mechanism inside the cluster can close this. Take two runs: a standalone cluster that
loses power and was never migrated, and the same disks restored after a migration, with the other parties unreachable. The nodes have the same disks, flags and
messages in both. The first must resume unaided, so the second does. Only information from outside the disks can separate them:

| Source of information | Verdict |
|---|---|
| A longer wait | Every power cut of every standalone site pays it, and a partition outlasts any wait. Fencing does not end after the second: a bridge or the orchestrator still stops the cluster whenever it arrives. |
| A marker outside the data directory | A restore of the machine restores it too, and a replacement machine lacks it. It would work only where the disk-only restore is the mistake, and nodes write nothing outside `--data-dir`. |
| A flag that names the orchestrator | A source from before the migration was started without it. If it were set, the cluster could not resume while the orchestrator is down, nor tell "down" from "not deployed yet". |
| Clients that have seen the later epoch fence it | They already refuse it for themselves, and the clients at risk are those that list only the source and so know nothing. If the whole site was restored on purpose, one surviving client would stop it. |
| The target dials the source's old addresses | The two share no protocol; that is what a bridge is. Keeping one bridge running after the retire has this effect today. |

So nothing was built. The remedy stays operational: erase a retired source's disks, or keep a bridge running while a backup of them exists.

## A jump without a cause

Both checkers accepted any jump to a recent time, so a spurious restart command or a forced rollback on a healthy site passed. [revision-gaps.md](revision-gaps.md)
had rejected requiring a fault, because an overload could cause a rollback. That is now itself a failure. The harness's checker requires a fault event before the
jump's time, which the revision itself states, and the audit's checker requires that faults have begun. Asking the orchestrator for its decisions would let the system
excuse itself. On a topology that the harness did not start it knows no faults, and still accepts any jump.

## Cost

The fix for uncertain revisions added about 195 product lines and one timeout, and the checker's rule 25 lines and one limit. Ten cases of the audit's restarts and restores pass.
After the late poll's fix, one run killed all processes 24 times, 14 s apart, at scale 0.01. No watch was compacted, and each restart command came 3 or 4 entries after the proven index, of which
two are the elections' own. That run exceeded its 60 s limit on a dead lease's expiry by 4 s, probably because every restart stops the lease clock.
