# A write at an uncertain revision keeps that number (partly fixed)

[uncertain-revisions.md](../uncertain-revisions.md) admitted it, and a model reviewer argued that no complete fix exists. After a restore, an uncommitted entry of the backup
takes a revision that the lost history gave to another write, or as a fencing token.

## Cause

Take an entry on two of five disks after every process has restarted. Three pasts give the same disks:

1. It was never committed, and its client retries. The retry must succeed.
2. It was acknowledged, and the third holder returned with an old disk. It must keep its revision.
3. A lost history replaced it. It must not keep its revision.

No decision at the restart satisfies both 2 and 3, so that argument holds.

## Fix

- If the entry's leader still runs, it excludes case 2, and [the entry is dropped](bug-running-node-releases-uncertain-entries.md).
- Otherwise a transaction that puts a key with a lease gets an unknown outcome, and the library deletes its lock key and acquires again.

**Still open:** if the leader restarted too, any other retried write gets its original reply, at a revision that reads as compacted. The key keeps that revision,
so a compare with a revision from the lost history can match it. A stock client that locks again with the same lease adopts the key and its token.
After a plain restart too, a watch that starts just after such a revision ends as compacted; the audit met that once in 108 restart cases.

## What failed

An unknown outcome for every write at an uncertain revision passed all reproductions. But it fails case 1: in 2 of the audit's 54 restart cases a library write failed
after a plain restart, against the promise of the original reply. We withdrew it.

Two complete fixes exist outside the restart. The first was built as a prototype, and the second was not:

| Change | Effect | Price |
|---|---|---|
| Jump at every election | Case 3 uses other numbers. | Each election makes a gap and a branch, and clients that compact by distance lose all history. |
| Release only once a quorum has synced the commit index | Case 2 leaves a record on two disks, so any entry without one can be dropped. | A second round of syncs before every reply, read and event. |

The prototype had 18 lines. A leader put one more command before its first batch of each term, and at feature version 3 a primary applied it as a lossless jump to the leader's clock.

| Check | Without | With |
|---|---|---|
| `uncommitted-write-keeps-revision.sh`; three of the runs first waited 5 s for feature version 3 | fails 4 of 4 | passes 4 of 4 |
| Revision of the put after revision 2 and a SIGKILL of the leader | 3 | 1,799,504,306,736,556 |
| Three puts later, a compaction to the head minus 10,000 if that is positive, and a read at revision 2 | succeeds | compacted |
| Tests of `state`, `store`, `bridge`, `gateway` and `client` | | pass |

So it fixes the script's case, and the package tests do not notice its price; the fault suites were not run. It was not kept, because the released manual names only a forced rollback and a restart of a quorum as causes of a jump.
With the prototype, the loss of one node makes a job that compacts by distance keep only the changes since that election, and so ends every watch that lags.

A restore from copies of one directory can be recognized by their common owner, and might drop the entries after the stored commit index. That index lags,
so a backup that was taken under load would lose acknowledged writes that it holds. We rejected that on paper.

## Cost

A stock client's lock acquisition that is in flight during a restart of a quorum can fail.

## Test

`TestLockIsNotAcquiredAtAnUncertainRevision`. `TestRetryIsNotAcknowledgedAtAnUncertainRevision` shows the rest, and is expected to fail.

The script `uncommitted-write-keeps-revision.sh` shows what remains, and is expected to fail.

## Two more ideas, rejected on paper

| Idea | Why it fails |
|---|---|
| Fail every compare with an uncertain revision | In cases 1 and 2 the key really has that revision, so no compare-and-swap of it could ever succeed. |
| Put each uncertain key again after the bump | Watches get a change that no client made, and the create revision, which is the token, stays. |
