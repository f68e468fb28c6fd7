# The lag gate blocked the move back that it had caused

**Found by.** A model tester of the operator's tools.

**Symptom.** With `promote_first`, a lag above `gates.max_lag` ended the run with the group still on the target, while `status` said that it
had been moved back.

**Cause.** A move to a source that is the standby passed the same lag gate as a move forward. The text was written at the decision, in the
past tense.

**Fix.** A move back needs both quorums, a current copy and a bridge, whatever the lag. A lagging standby refuses or forwards what it cannot
answer, so the gate guarded no invariant. The text now reports the decision, and the step's result says how it ended.

**Cost.** A group can be routed to a source that is too far behind to serve it, and then stays on the target until the source has caught up.

**Test.** `TestLagDoesNotBlockTheMoveBack` in `internal/orchestrator/core`.
