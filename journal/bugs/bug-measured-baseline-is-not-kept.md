# An interruption discarded the baseline that a bake had measured

**Found by** a model tester of the operator's tools. After an upgrade or a restore of the orchestrator, a bake measured its baseline, failed its gate, and was interrupted. The next `run --retire` measured the raised level and retired the source.

**Cause.** Only the operation held that baseline.

**Fix.** The same decision stores it in the pending bake. There is no cost.

**Test.** `core` TestRepeatedRunKeepsThePendingBaseline.
