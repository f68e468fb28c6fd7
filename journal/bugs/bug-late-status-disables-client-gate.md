# A gap in the statuses disabled the client gate

**Found by** a model tester.

**Symptom.** All clients of a group vanished in its bake, and the run went on to the promote.

**Cause.** A sample without the source's statuses counted 0 clients, and the baseline is the minimum of 30 s. A gap
also dropped the failed requests in it.

**Fix.** The baseline comes from the most complete samples, and a node's counters outlast a gap. See [the
decision](../evidence-of-loss.md). The reproduction now lets the clients run for 32 s and the gap last 1.1 s, because
`init` starts the samples; it fails without the fix.

**Cost.** None.

**Test.** `core` TestStatusGapKeepsTheClientGate, TestBaselineCountsStatusesThatArriveAfterTheLatestSample and
TestStatusGapDropsNoFailedRequest.
