# A wrong version in a replaced plan disabled recovery

**Found by** a model tester of the operator's tools. `resume --replace-plan` took it, and the loss of the target then blocked writes.

**Cause.** A node does not answer in another protocol, so the identity check saw no mismatch.

**Fix.** During a migration a node must confirm a changed version.

**Cost.** That node must answer within the review's 0.4 s.

**Test.** `core` TestRunningPlanTakesNoUnconfirmedVersion.
