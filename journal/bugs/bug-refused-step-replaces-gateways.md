# A refused step replaced the gateways

**Found by** a model tester.

**Symptom.** After a retire, `rollback all` with the earlier plan reported "nothing changed", but stored that plan and
published its stopped gateways. After a rolling restart of the real ones, the retired nodes served nobody, and 4 of 4
leases were lost.

**Cause.** A step on an idle site stored its plan at once. A refusal restored the earlier plan only if the clusters'
endpoints differed and the site had an epoch.

**Fix.** The plan is [provisional](../provisional-plans.md) until its step has an effect or ends as done, for any
difference and also on a new site.

**Cost.** Log format 4. While a replica of v0.3.0 remains, or one is down before the first such entry, the earlier rule
applies.

**Test.** `core` TestRefusedStepNeitherKeepsNorPublishesItsPlan and TestStepPublishesItsPlanOnceItHasAnEffect;
`orchestrator` TestFormat4WaitsForEveryReplicaAndAStepThatNeedsIt.
