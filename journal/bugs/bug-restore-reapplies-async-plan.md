# A restored orchestrator detached a source by a replaced plan

**Found by** a model tester of the operator's tools. The backup's plan set `async_reverse_mirror`, which `resume --replace-plan` had since removed.
After the restore the site left sync mode within 5 s, and so could not survive the loss of its target.

**Cause.** `maintainMode` followed the stored plan, although the adoption had just shown that the log was old.

**Fix.** An adoption of a later epoch marks the plan as unconfirmed, and such a plan detaches nothing. Any accepted step that is checked against the running plan confirms it.

**Cost.** A site that should be async can stay in sync mode until the next step. The clusters store no plan, so the other settings still return with the log, and `status` shows `plan_differs`.
A source that was already detached needed [another fix](bug-restored-plan-keeps-site-async.md).

**Test.** `core` TestRestoredPlanDetachesNoSourceUntilAStepConfirmsIt.
