# A gap in the statuses ended the pace of a rollback

**Found by** a model tester.

**Symptom.** After 0.8 s without the target's statuses, all remaining clients moved at once.

**Cause.** No quorum of statuses counted as a lost target, no count as no clients, and no status as a drained cluster.

**Fix.** The target is lost only if the source does not reach it either. See [the decision](../evidence-of-loss.md).

**Cost.** A rollback without any count waits for `pace.fence_timeout`, and as long again for the drain.

**Test.** `core` TestStatusGapKeepsThePaceOfARollback and TestRollbackCompletesWithoutTheTargetsStatuses.
