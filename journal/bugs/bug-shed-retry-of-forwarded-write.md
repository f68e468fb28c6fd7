# A stored write was answered as shed

**Found by** a model tester, from reading.

**Symptom.** A standby forwarded a write, lost the reply, and forwarded it again. The primary shed the second copy, and the client
got `too many requests`, which promises no effect. It was shown with real nodes and a relay that injects both faults.

**Cause.** The node passed on the answer to its latest copy as the outcome of the write.

**Fix.** After any earlier attempt, the node repeats a shed write once a second until it has the recorded reply or the request's
context ends. Answering `Unavailable` was rejected, because npm `etcd3` would then send the write again.

**Cost.** Such a write keeps its admission slot on the standby meanwhile.

**Test.** `TestShedRetryOfAForwardedWriteIsNotItsOutcome` in `internal/store`.
