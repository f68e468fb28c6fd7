# Two kinds of lock escaped the lock delay

**Found by** a model reviewer.

**Symptom.** After an override, a waiting `Election.Campaign` of clientv3 returned as the leader without a key. After a
restore, a lock made of a plain put and a later read had a second holder 4.3 s after the first, whose TTL was 15 s.

**Cause.** The delay refused only transactions. And the revocation deletes every contender's key, so a waiter finds no
older one; unlike `Mutex`, `Campaign` does not check its own.

**Fix.** During the delay, the waiter's read gets the compacted error, which ends the campaign. From feature version 5
the delay refuses every put with a lease; see [lock-delay.md](../lock-delay.md).

**Cost.** **Service registrations wait for the whole delay,** 2 minutes by default. With `--longest-ttl 15s` a leased
put waited 29 s instead of 0.01 s. TestLossyTakeoverEndsEveryLeaseAndDelaysLocks asserted that such a put succeeds,
which a test at version 4 now does.

**What remains.** A plain put is admitted while the cluster is at version 4: during a rolling upgrade, and for about a
second after the restore of a file from stock etcd or v0.3.0. Older replicas and gateways forbid applying it earlier.

**Test.** That test, `state` TestContenderFromBeforeALostHistoryDoesNotFindTheQueueEmpty, and
TestWaitingStockCandidateDoesNotWinAfterAnOverride on real processes.
