# A rename with certificates disabled recovery

**Found by** a model tester of the operator's tools. A promoted site was renamed, and the loss of its target then caused no rollback.

**Cause.** The nodes' certificates name the site, so the orchestrator accepted none of them under the new name.

**Fix.** During a migration a rename is refused unless a node answers under the new name.

**Cost.** It is also refused while no node answers a new connection within 0.4 s, as on a distant site.

**Test.** `core` TestRenameDuringAMigrationNeedsANodeThatAnswers.
