# The revert of a misplaced delete reordered a lock's queue

**Found by** a model tester. A holder's release timed out, and was replayed after a stray revision. After the forced rollback the queue was `[waiter@13, holder@16]`, which is neither outcome of the delete.

**Cause.** The takeover [reverts a misplaced replay](bug-forced-rollback-keeps-failed-write.md) by a put, and etcd cannot put a key at an earlier create revision.

**Fix.** A replay that only deletes leaves no revision behind once it is compacted. So it can count as preceding the stray writes, which is the history on which its conditions held, and which no gateway's client can refute.
The takeover keeps it, and puts back only the keys that a stray write had put. That covers the release of a lock and the resignation from an election.

**Cost.** None.

## A transaction that puts and deletes

It is now kept if only the ends of leases have preceded it, and it puts none of their keys. Those have no conditions and leave no revision, so it can count as preceding them.
After a direct client's write it is still reverted, and its deleted keys get new create revisions.

| Option for that case | Against it |
|---|---|
| Keep it, and repeat the stray puts after it | Built, and undone. A model tester let a direct compare-and-swap and the transaction start from one value, and then read the effects of both, in 3 of 3 runs. The stray write's own condition is stored nowhere, and may fail in that order. A key that it has created also shows its earlier create revision. |
| Delete the created key, and put it again | Its writer remembers the first create revision. If both put a key into one queue, each then finds no older one, and both hold the lock. Not built. |
| Keep only the deletes | Half a transaction. |
| Put the waiters again, behind the holder | Each waiter remembers its create revision, finds no older key, and takes the lock. |
| Revert the rest, and end the deleted key's lease | Legal only after the lease's TTL, for which every client would wait. It does nothing for a key without a lease. |

So the transaction cannot come first, and it cannot come second either, because its own conditions are unknown. That leaves the revert, and etcd cannot put a key at an earlier create revision.
The same doubt applies to a replay that only deletes, if the direct write required one of those keys. Only that direct client can tell.

## A replay that the source has compacted

If the replay has overwritten a direct put, and the source compacts at or after it, that put's value is stored nowhere. The takeover used to serve the replay's value silently.
But the cursor shows a misplaced replay without any history. So the takeover is now refused, as after [a compacted revocation](../etcd-standby-revocations.md#revocations-that-have-been-compacted): `takeover_blocked` names the revisions to check, and the command that accepts them.

We had thought that a refusal would only add an outage. It also keeps the target from being given up, so one that returns goes on with the right history, and otherwise the loss is declared.

**Cost.** With a lost target, a misplaced replay and a compaction of the first stray revision, writes wait for the operator, even if the replay was harmless.

**Tests.** In `test/etcdmirror`, with five mutations: `TestTakeoverOrdersAMisplacedDeleteBeforeTheStrayWrites`, `TestTakeoverOrdersAMixedTransactionBeforeTheEndOfALease` and `TestTakeoverAfterACompactedMisplacedReplayAwaitsTheOperator`.
The simulation's check now accepts a kept replay only after the ends of leases, and a compacted one only after the operator's command. `TestKnownIssueRevertOfAMixedTransactionReordersALockQueue` is an expected failure.
