# The revert of a misplaced delete reordered a lock's queue

**Found by** a model tester. A holder's release timed out, and was replayed after a stray revision. After the forced rollback the queue was `[waiter@13, holder@16]`, which is neither outcome of the delete.

**Cause.** The takeover [reverts a misplaced replay](bug-forced-rollback-keeps-failed-write.md) by a put, and etcd cannot put a key at an earlier create revision.

**Fix.** A replay that only deletes leaves no revision behind once it is compacted. So it can count as preceding the stray writes, which is the history on which its conditions held, and which no gateway's client can refute.
The takeover keeps it, and puts back only the keys that a stray write had put. That covers the release of a lock and the resignation from an election.

**Cost.** None.

## A transaction that puts and deletes

It is still reverted, and its deleted keys still get new create revisions. None of these was built:

| Option | Against it |
|---|---|
| Keep only its deletes | Half a transaction. |
| Keep all of it | Its puts have a later revision than the stray write, so a client can see that its condition did not hold. That is the earlier bug. |
| Keep it, and repeat the stray puts after it | A key that they created still shows its earlier create revision. Deleting it first moves the reordering to that writer's keys. |
| Put the waiters again, behind the holder | Each waiter remembers its create revision, finds no older key, and takes the lock. |
| Revert the rest, and end the deleted key's lease | Legal only after the lease's TTL, for which every client would wait. It does nothing for a key without a lease. |

## A replay that the source has compacted

If the replay has overwritten a direct put, and the source compacts at or after it, that put's value is stored nowhere: the target never had it. So no takeover can restore it, and a refusal would only add an outage.
The compaction must fall between the replay and the takeover, and must take the latest revision. A gateway holds its own compactions until the cursor has passed them, but nothing can hold etcd's, or a direct client's.

**Tests.** `TestTakeoverOrdersAMisplacedDeleteBeforeTheStrayWrites` in `test/etcdmirror`, and a mutation. `TestKnownIssueRevertOfAMixedTransactionReordersALockQueue` and `TestKnownIssueCompactedMisplacedReplayStays` are expected failures.
