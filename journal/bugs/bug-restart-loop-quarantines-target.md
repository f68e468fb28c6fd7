# A restart loop quarantined the target after a forced rollback

**Found by** a model tester of recovery. After a forced rollback the unreachable target restarted 34 times. Its whole history was then quarantined, and no seed started.

**Cause.** Each restart of an unproven primary begins a branch, and the check before a seed reads only the [last 32](bug-lineage-overflow.md). None of those named the branch that the target had shared with the source.

**Fix.** From feature version 3, the restart record stores the branch of its position.

**Rejected.** Reading the longer lineage: replicas do not agree on it after a rolling upgrade.

**Cost.** Two fields. A target that is still at feature version 2 is quarantined as before, and needs `recover --discard`.

**Test.** `simulation` TestRestartLoopAfterAForcedRollbackQuarantinesNoTarget.
