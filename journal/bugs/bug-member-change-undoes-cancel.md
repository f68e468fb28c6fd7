# A member change registered a cancelled source again

**Found by** a model tester. After `cancel` and `member replace` the orchestrator was shut down, and the restarted source waited for it.

**Cause.** `member` gave the orchestrator the new plan with a `resume`, and any step after a cancel registers the source.

**Fix.** After a cancel it repeats the cancel. An operator's own `resume` or `pause` still registers the source, as the manual says of any step.

**Test.** `cli` TestPlanUpdateAfterACancelIsACancel.
