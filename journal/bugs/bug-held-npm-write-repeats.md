# An npm write that was held in an outage took effect twice

**Found by** a model tester of the changes to the etcd API and the locks, on real processes.

**Symptom.** With a deadline of 2 s from `defaultCallOptions`, 5 to 13 puts were repeated in three outages of 3 s.

**Cause.** The margin before the deadline was 2% of the time that remained after the hold, so the client timed out first and sent the write again.

**Fix.** The margin is computed on arrival, and bounds the hold too.

**Open.** On a busy machine, 3 to 19 keys of each client were still written twice. The cause is the client's lag: in a run with 13 repeated keys, their retries began 11 to 101 ms
after their deadline. Node.js runs a due timer before it reads the socket, so the package retries although the answer has arrived. An event loop that blocks for 150 ms
repeats 13 to 16 keys in three outages, and one that does not block none.

A larger margin would only tolerate a longer lag. The server cannot withdraw a write that is already in the leader's log, and
[cannot tell the retry from a new write](bug-stock-write-repeated.md).

**Cost.** A held write times out up to 100 ms earlier.

**Test.** `TestHeldWriteKeepsItsDeadlineMargin`. The script `lagging-npm-client-repeats-write` ([since replaced](../test-suite.md)) is expected to fail.
