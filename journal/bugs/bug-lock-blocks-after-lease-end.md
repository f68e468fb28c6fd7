# `Lock` did not return when its lease ended during a partition

**Found by** a model tester of the client library.

**Symptom.** A waiter was cut off and its lease abandoned. `Lock` was still blocked 15 s later.

**Cause.** It waited for the deletion of its key under the caller's context alone.

**Fix.** That wait also ends with the lease, and the deletion continues in the background.

**Cost.** None.

**Test.** `TestLockFailsAtTheLeaseEndWithoutANode` in `client/concurrency`.
