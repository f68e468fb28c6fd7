# A pause or a rollback was forgotten

**Found by** a model that reviewed the admitted limits, and a model tester of the operator's tools. A restored orchestrator promoted a paused site, and repeated a `run` that had been cancelled. A delayed first admission moved a group after its completed rollback.

**Cause.** A pause, and the rollback of a group that had not moved yet, left no trace on the clusters. A restored step was interrupted only if it had begun a task.

**Fix.** Every command carries a serial of such steps, and the pause flag. A cluster stores the highest, and refuses a route update with a lower one. A rollback ends only once the primary has it. An adoption that finds a higher serial or epoch interrupts any step from before the restart, and restores the pause.

Raising the ballot for each step would have needed no new field, but an adoption overwrites that evidence. Counting every step made a repeated one send a command, so forward and repeated steps do not count. The first version still forgot a pause in a new site's first second, at feature version 2; `init` now raises the version itself.

**Cost.** One log entry on each cluster for such a step, and up to 0.4 s for `pause`. A pause that no cluster has stored is still lost with the log.

**Test.** `core` TestRestoredLogLearnsOfAPauseFromTheClusters, TestRestoredLogDoesNotRepeatAStepThatWasUndone and TestDelayedAdmissionDoesNotFollowARollback; `state` TestRouteUpdateOfAnEarlierStepIsRefused.
