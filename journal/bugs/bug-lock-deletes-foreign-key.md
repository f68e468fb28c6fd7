# An acquisition deleted the key of a holder with the same lease id

**Found by** a model tester of the clients, on real processes.

**Symptom.** A replacement revoked a chosen lease id, was granted it again and took a lock. Before its next renewal, the old process's `TryLock` deleted that key and won.
It did the same to a clientv3 mutex that shared the library's lease.

**Cause.** The [fix for ownerless keys](bug-ownerless-lock-key.md) took every existing `NAME/LEASE` for its own, because it reserves keys only within the process.

**Fix.** Each `Lease` records the last create revision of its keys. An existing key is deleted only if it is no later than that, so that a restore has revived it,
or if it is later than the client's floor at a put with an unknown outcome. Any other is a contender's: `TryLock` returns `ErrLocked`, and `Lock` queues with the next suffix.

**Cost.** Up to 32,768 map entries for a lease. A revived key that is not among its last 16,384 stays until the lease ends, as one that is never locked again always did.

**Second fix.** After an unknown outcome, a key that the other client had written since that floor looked exactly like this one's. A model developer showed it on real processes:
all nodes were killed while a clientv3 acquisition and a `TryLock` with its lease were only in the leader's log, and `TryLock` won.

Such a key must now also have the put's value, and a `Lock` writes a random one. A random suffix was rejected, because `f45320d` documents the key `NAME/LEASE`.
An election's value is the application's, and a replacement may well use the same. So before the library deletes a key that no random value identifies,
it [checks the lease](bug-grant-check-renews-lease.md), and a reply that names another grant ends the `Lease`. Before feature version 3, only another TTL shows that.

This costs up to 16 bytes in each lock key, and that check. The audit no longer expects an empty value there.
If a `Campaign` of a replaced lease did write the key, that stays until the later lease ends.

**Still open.** A stock candidate with the same lease and the same value. Nothing in the key differs, and keeping it would bring back the ownerless key.
Such candidates are not exclusive anyway: in the other order, the stock one adopts the library's key.

**Rejected attempt.** We let a `Campaign` write a second key outside the election's prefix in the same transaction, and took a key for its own only if both had one revision.
The stock candidate then kept its key in the test. But the store has no hidden keys: a read of the whole keyspace returned two keys for one candidate.
Every program for `f45320d` that lists or watches such a range would get keys that it never wrote, and deleting one could leave the ownerless key again.

**Tests.** `TestKeyOfAnotherUserOfTheLeaseIDIsKept` and the three `TestUnknownOutcomeSpares` tests, whose subtest `equal value` is expected to fail.
`TestReleasedKeyThatARestoreRevivesIsReplaced` had modelled the restore as a plain put, which is this bug's trigger. It now loses an acknowledged release, with the same assertion.

**Superseded.** [A tag in each key](../lock-key-ownership.md) replaces the recorded revisions and the comparison of values, and closes the open case.
