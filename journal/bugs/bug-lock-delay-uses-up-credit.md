# Mutexes that waited for a lock delay blocked their clients' other calls

**Found by** a model tester, from reading the credit of stock calls beside the lock delay.

**Symptom.** After a restore, 100 clientv3 clients waited for 20 mutexes each on one gateway. A `Get` of 98 clients timed out after 10 s, and 2 lost
their leases, because their keepalive streams could not open. With 500 waiting mutexes, or without a lock delay, no call timed out.

**Cause.** A transaction that the lock delay refuses stays in the server, which repeats it each second. Over 1,024 of them made the server busy,
so it limited each connection to the calls that it already had in progress. None of those ends before the delay does.

**Fix.** Between two attempts the call counts as a stream, which takes no credit. It keeps its charge in the memory budget.
Returning the refusal instead would fail `Mutex.Lock`. The same load now has no timeout and loses no lease.

**Test.** `TestTransactionsThatWaitForTheLockDelayDoNotBlockOtherCalls` in `internal/wire/etcdapi`.
