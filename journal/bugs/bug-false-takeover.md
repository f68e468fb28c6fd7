# A plain restart caused a takeover that lost writes

**Found by** a model tester of the migration. The source restarted on intact disks, 175 ms from the orchestrator. The lagging target took over, and 2 to 33 acknowledged puts survived only in quarantine.

**Cause.** The source had resumed, but its polled status still said unproven. The orchestrator compared an older probe of it with a newer one of the target, which had followed it meanwhile and so looked longer.
It decided first and fenced afterwards, and skipped the fence if it could no longer reach the source.

**Fix.** A standby on the branch that the primary began at its restart is never ahead, whatever the ages of the statuses. A real loss leads to a fence first. The takeover is decided only on a probe of the fenced cluster, in async and sync mode alike.

**Rejected.** A probe that still says unproven is not enough, because a `Resume` or an acknowledgement can arrive after it.

**Cost.** A takeover after a restore takes two more round trips. If the standby fails between the fence and the decision, the primary takes authority back in a new epoch.

**Test.** `simulation` TestLateStatusOfARestartedPrimaryCausesNoTakeover and TestTakeoverIsDecidedOnlyAfterTheFence. The simulation delivered every status at once. A first attempt gave statuses and commands one delay, and did not fail:
a status is also in use during the round trip of the next poll, so it is up to three times as old. The slow path is now one of the random faults.
