# Writes that examine many keys expired other groups' leases

**Found by** a model tester.

**Symptom.** 200 clients guarded puts with a compare of 200,000 keys for 10 s. No other group could write or renew until
76 s after they had left, and all 20 leases were lost.

**Cause.** A write was charged by its bytes, and its slot was freed at its deadline, with its command still in the log.

**Fix and cost.** See [apply-backlog.md](../apply-backlog.md).

**Test.** `store` TestAbandonedWritesKeepTheirSlotsUntilTheyAreApplied and
TestExclusiveWriteWaitsForAnotherNodesUntilTheTimeout; `admission` TestSlowWritesGetHalfOfTheApplier; `gateway`
TestScanningWritesTakeNeitherSlotsNorClientsFromOtherWrites.
