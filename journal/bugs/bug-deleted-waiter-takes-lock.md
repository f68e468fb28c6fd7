# The Lock service kept keys that it should not

**Found by** a model tester, twice.

1. `Unlock` deleted the key of a waiting call, which created it again and later took the lock. A client could not withdraw a call that it had abandoned.
2. A call's deadline passed during its first transaction. The key stayed, became the holder, and blocked the lock while its lease lasted.

**Cause.** The loop in `acquire` let a repeated call survive the cancellation of the first. `leaveQueue` did nothing without a known create revision.

**Fix.** A waiter whose key is deleted fails, with etcd's error, or with `requested lease not found` if its lease has ended. The first transaction outlasts the call by up to 5 s, and after an unknown outcome `leaveQueue` reads the key.

**Cost.** As on etcd, a repeated call fails if the first one's cancellation arrives while it waits.

**Tests.** `TestWaiterWhoseKeyIsDeletedFails` and `TestLockWithAnUnknownOutcomeLeavesTheQueue`.
