# Full orchestrator disks went unreported

**Found by.** A model tester of the operator's tools.

**Symptom.** `status` said `rollback available` with no alert, and `rollback all` failed as not committed. It then ran by itself when space
returned.

**Cause.** Leadership was confirmed by a read barrier, which needs no disk. A submission was proposed whatever the state of the log, and its
timeout read like a refusal.

**Fix.** Each replica measures for how long a proposal or a log write has been pending, and tells a lost proposal from a stall with an empty
entry. From 2 s on rollback is `unavailable`, a running step is `stalled`, a full disk raises `disk_full`, and steps are refused unproposed.
A command whose submission may be in the log says that it may still run. Probing an idle log was rejected, because it would use up the last
space that a recovery needs.

A model tester of this fix filled the disks while no step ran, so no entry was overdue. A replica now also reports a full disk from its free
space, and `status` asks every replica. `TestIdleDiskWithoutFreeSpaceIsFull` and `cli` `TestStatusNamesAnOrchestratorFollowerWithAFullDisk` show that.

The rollback then still read `available`. Calling it unavailable would have been false too: since the log has a reserve, that tester's script rolls back with all
three disks full. So each replica reports whether its reserve is left. A full disk adds a warning to the rollback, which is `unavailable` once no quorum has
space or a reserve (`TestFullOrchestratorDisksQualifyTheRollback`, `TestLogLacksSpaceWithoutAQuorumOfWritableReplicas`).

**Cost.** A silent replica delays `status` by 0.5 s. A dashboard names only its own replica's disk.

**Test.** `TestProposalIsPendingUntilAnEntryIsApplied` and `TestFailedSubmissionSaysWhetherItMayStillRun` in `internal/orchestrator`, and
`TestStatusShowsThatTheOrchestratorCannotAct` in its `core`. No test in the repository fills a replica's disk, which needs root.
