# A restarted orchestrator waits for a cluster that is lost in sync mode (open)

**Found by** a model reviewer of the manual, which promises that this outage ends when the orchestrator or the cluster returns.

**Symptom.** After a promote, the target and two replicas were killed, and the replicas restarted. A put timed out after 12 s, and writes resumed only with the target.
With the replicas paused instead, the site recovered. Each case ran once.

**Cause.** A restarted quorum may hold an old copy of its log, which lacks a detach of the source. A source that missed that detach still reports sync mode.

**No safe fix.** The replicas and the source have the same disks and messages in two cases: the target is destroyed, or it is cut off and has acknowledged writes alone since the detach.
A rollback would lose those writes, and leave two primaries. So the orchestrator waits, and `status` names the override.

**Test.** `TestKnownIssueRestartedOrchestratorForcesNoRollback` is an expected failure.

Copy detection [does not change this](../destroyed-statement.md#known-issues-that-no-design-removes).
