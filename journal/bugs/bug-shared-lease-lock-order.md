# Waiters that shared a lease lost their arrival order

**Found by** a model tester of the client library.

**Symptom.** Five waiters with one lease and a later one with its own acquired a lock in another order than they had arrived in.

**Cause.** They shared the key `NAME/LEASE`, so only one was in the queue. The others raced for the key after each release.

**Fix.** Further contenders of a lease queue at once, as `NAME/LEASE-1` and so on. etcd's recipe orders every key under the prefix,
so it still contends correctly. A queue within the process would have ordered them only among themselves.

**Cost.** `GetKey` can have a suffix while such an acquisition is held.

**Test.** `TestWaitersThatShareALeaseKeepTheirArrivalOrder` in `client/concurrency`.
