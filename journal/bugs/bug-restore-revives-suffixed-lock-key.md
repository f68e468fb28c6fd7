# A lock waited behind its own released key after a restore

**Found by** a model tester of the clients, on real processes.

**Symptom.** Two locks shared a lease. A restore revived the released key `NAME/LEASE-1`, and the next `Lock` with that lease never returned.

**Cause.** An acquisition replaced a revived key only if it had chosen that same key, and it chose `NAME/LEASE`.

**Fix.** A waiter also deletes a predecessor, and `TryLock` the oldest key, if its `Lease` has written that version and no contender has reserved it.
A release that finds its key lost deletes an earlier version too. Other clients still wait until that happens or the lease ends, as the limits of a restore say.

**Cost.** One read for a release that fails, and for a `TryLock` conflict once the lease has queued twice for that lock.

**Tests.** `TestRevivedKeyWithASuffixIsDeleted` and `TestReleaseOfALostKeyDeletesTheRevivedOne` in `client/concurrency`.
