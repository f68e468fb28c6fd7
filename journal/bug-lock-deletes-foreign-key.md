# An acquisition deleted the key of a holder with the same lease id (partly fixed)

**Found by** a model tester of the clients, on real processes.

**Symptom.** A replacement revoked a chosen lease id, was granted it again and took a lock. Before its next renewal, the old process's `TryLock` deleted that key and won.
It did the same to a clientv3 mutex that shared the library's lease.

**Cause.** The [fix for ownerless keys](bug-ownerless-lock-key.md) took every existing `NAME/LEASE` for its own, because it reserves keys only within the process.

**Fix.** Each `Lease` records the last create revision of its keys. An existing key is deleted only if it is no later than that, so that a restore has revived it,
or if it is later than the client's floor at a put with an unknown outcome. Any other is a contender's: `TryLock` returns `ErrLocked`, and `Lock` queues with the next suffix.

**Cost.** Up to 32,768 map entries for a lease. A revived key that is not among its last 16,384 stays until the lease ends, as one that is never locked again always did.

**Still open.** After an unknown outcome, a key that the other client has written since that floor looks exactly like this one's. Keeping it would bring back the ownerless key.
A random suffix on every key would separate them, but `f45320d` documents the key `NAME/LEASE`.

**Tests.** `TestKeyOfAnotherUserOfTheLeaseIDIsKept`. `TestUnknownOutcomeSparesAConcurrentUserOfTheLeaseID` is expected to fail.
`TestReleasedKeyThatARestoreRevivesIsReplaced` had modelled the restore as a plain put, which is this bug's trigger. It now loses an acknowledged release, with the same assertion.
