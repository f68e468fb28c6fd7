# A replica without a quorum trusted its own log

**Found by.** A model tester who used the dashboard in a browser.

**Symptom.** It showed a step as running, lacked the `unproven` alert of `status`, and after a restart said that no site existed.

**Cause.** Its record was used as if it were complete, and as if a step or a recovery could follow from it.

**Fix.** Without a leader the alerts are those of `status`, a step is `stalled`, and an empty page says that the sites are unknown.

**Cost.** None. A partitioned replica cannot know that the others have a leader, so it calls rollback `unavailable`.

**Test.** `TestReplicaWithoutAQuorumAgreesWithStatus` in `internal/dashboard`; `TestReplicaWithoutALeaderAgreesWithTheCommand` in
`internal/orchestrator/core`.
