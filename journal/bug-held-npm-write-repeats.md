# An npm write that was held in an outage took effect twice

**Found by** a model tester of the changes to the etcd API and the locks, on real processes.

**Symptom.** With a deadline of 2 s from `defaultCallOptions`, 5 to 13 puts were repeated in three outages of 3 s.

**Cause.** The margin before the deadline was 2% of the time that remained after the hold, so the client timed out first and sent the write again.

**Fix.** The margin is computed on arrival, and bounds the hold too. The bug remains open: on a busy machine, 3 to 19 keys of each client
were still written twice. That cause is unconfirmed; the client may lag by more than the margin.

**Cost.** A held write times out up to 100 ms earlier.

**Test.** `TestHeldWriteKeepsItsDeadlineMargin`.
