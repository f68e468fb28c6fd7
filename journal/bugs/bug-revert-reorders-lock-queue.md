# The revert of a misplaced delete reordered a lock's queue

**Found by** a model tester. A holder's release timed out, and was replayed after a stray revision. After the forced rollback the queue was `[waiter@13, holder@16]`, which is neither outcome of the delete.

**Cause.** The takeover [reverts a misplaced replay](bug-forced-rollback-keeps-failed-write.md) by a put, and etcd cannot put a key at an earlier create revision.

**Fix.** A replay that only deletes leaves no revision behind once it is compacted. So it can count as preceding the stray writes, which is the history on which its conditions held, and which no gateway's client can refute.
The takeover keeps it, and puts back only the keys that a stray write had put. That covers the release of a lock and the resignation from an election.

**Cost.** None.

## A transaction that puts and deletes

Its puts show its revision, so it can count as preceding the stray writes only if all of those get later ones. The takeover now keeps it, and puts each key again that a stray write has updated. A stray delete needs nothing,
so a revocation on the standby no longer causes a revert.

That fails if a stray write has *created* a key, or has deleted one that the transaction puts: etcd cannot change a create revision. Only then, or if a stray put has a lease, which may lack an anchor, is the transaction still reverted, and its deleted keys get new create revisions.

| Option for that case | Against it |
|---|---|
| Keep it all the same | Run as the mutation "stray creation before a replay": the simulation finds a key whose create revision precedes a transaction that may have required its absence. That is the earlier bug. |
| Delete the created key, and put it again | Its writer remembers the first create revision. If both put a key into one queue, each then finds no older one, and both hold the lock. Not built. |
| Keep only the deletes | Half a transaction. |
| Put the waiters again, behind the holder | Each waiter remembers its create revision, finds no older key, and takes the lock. |
| Revert the rest, and end the deleted key's lease | Legal only after the lease's TTL, for which every client would wait. It does nothing for a key without a lease. |

The source holds the stray key's creation, then the transaction's delete. To undo the delete or to move the creation, some key must be created again, and either may be in a lock's queue.

## A replay that the source has compacted

If the replay has overwritten a direct put, and the source compacts at or after it, that put's value is stored nowhere. The takeover used to serve the replay's value silently.
But the cursor shows a misplaced replay without any history. So the takeover is now refused, as after [a compacted revocation](../etcd-standby-revocations.md#revocations-that-have-been-compacted): `takeover_blocked` names the revisions to check, and the command that accepts them.

We had thought that a refusal would only add an outage. It also keeps the target from being given up, so one that returns goes on with the right history, and otherwise the loss is declared.

**Cost.** With a lost target, a misplaced replay and a compaction of the first stray revision, writes wait for the operator, even if the replay was harmless.

**Tests.** In `test/etcdmirror`, with five mutations: `TestTakeoverOrdersAMisplacedDeleteBeforeTheStrayWrites`, `TestTakeoverOrdersAMixedTransactionBeforeTheStrayWrites` and `TestTakeoverAfterACompactedMisplacedReplayAwaitsTheOperator`.
The simulation's check now accepts a kept replay only if no key shows a stray revision, and a compacted one only after the operator's command. `TestKnownIssueRevertOfAMixedTransactionReordersALockQueue` is an expected failure, with a stray creation.
