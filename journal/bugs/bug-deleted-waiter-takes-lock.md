# The Lock service kept keys that it should not

**Found by** a model tester, twice.

1. `Unlock` deleted the key of a waiting call, which created it again and later took the lock. A client could not withdraw a call that it had abandoned.
2. A call's deadline passed during its first transaction. The key stayed, became the holder, and blocked the lock while its lease lasted.

**Cause.** The loop in `acquire` let a repeated call survive the cancellation of the first. `leaveQueue` did nothing without a known create revision.

**Fix.** A waiter whose key is deleted fails, with etcd's error, or with `requested lease not found` if its lease has ended. After an unknown outcome `leaveQueue` reads the key, in a transaction that goes through the log, because a plain read can pass the first one.

**Two regressions,** found by a second model tester. At first the initial transaction outlasted its call by 5 s, so a call that was cancelled in an outage took the lock afterwards; `TestLockThatIsCancelledInAnOutageIsNotTakenLater` shows that. And a call that was repeated after a timeout failed, because the first call's removal took their common key. A server now counts its running calls by key. Only the last one removes it, and a new one waits for a removal in progress.

**A third,** found by running every script again. Gateways had begun to send writes that cover a range on other connections. The first transaction covers one and the read of the key did not, so the read passed it, and 5 of 5 keys stayed. The read now covers the same range; `TestRemovalOfACancelledLockFollowsItsDelayedEnqueue` shows that. This order is no proof: under load the two can take different connections, and the key then stays until its lease ends, as on etcd.

**Cost.** As on etcd, a call that is repeated on another server fails if the first one's cancellation arrives while it waits.

**Tests.** `TestWaiterWhoseKeyIsDeletedFails`, `TestLockWithAnUnknownOutcomeLeavesTheQueue` and `TestRepeatedLockOutlastsTheCancellationOfTheFirstCall`. `TestCancelledLockDoesNotReleaseWhatItsRepetitionHolds` now repeats the call on a second server, because the first would wait for the removal that the test holds back.

**What remains.** With ten concurrent callers on a gateway, a model tester saw 23 to 29 of 1,500 cancelled calls keep their key: 45 before the third fix, 0 on a node, and 465 on plain etcd 3.6.
