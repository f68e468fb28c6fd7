# A failed `run` listed migrating sites as not started

**Found by** a model tester of the operator's tools. `run` was repeated while its second site baked, and failed on the finished first one. It printed `sites not started: b, c`, and both were then promoted.

**Cause.** The command listed every site after the failed one. On those it had only joined the earlier command's step, which continued.

**Fix.** It reads the leader's status, and calls a site not started only if its own step is queued or refused there. It lists the others separately.
Halting the earlier step was rejected: a refused step changes nothing.
A model tester of this fix found that an orchestrator of `f45320d` starts a queued site once the one before it finishes. So no site after one that may continue is called not started.

**Cost.** One status request after a failure.

**Test.** `cli` TestOnlyAHaltedSiteIsReportedAsNotStarted and TestSiteQueuedBehindARunningSiteIsNotReportedAsNotStarted.
