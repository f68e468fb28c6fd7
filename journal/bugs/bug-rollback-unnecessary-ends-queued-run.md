# `status` said "nothing to undo" although `rollback all` would end a run

**Found by** a model tester of the operator's tools, on an unseeded site whose `run` waited for another site.

**Cause.** A standalone site was reported before the check for a running step.

**Fix.** With a running step, its rollback is `available`.

**Test.** `core` TestRollbackIsAvailableIfItWouldEndAWaitingRun.
