# A pause returned after a resume

**Found by** a model tester of the operator's tools. The orchestrator had been restored from a paused backup.

**Cause.** `IsResumed` was derived from the state before the step.

**Fix.** It is derived from the step.

**Cost.** None.

**Test.** `core` TestResumeOutranksThePauseOfAPausedBackup.
