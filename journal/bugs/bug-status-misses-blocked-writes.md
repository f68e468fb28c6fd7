# `status` missed writes that full disks blocked

**Found by.** A model tester of the operator's tools.

**Symptom.** With every disk of the primary full, writes timed out, but `status` had no `BLOCKED` and `cutover_site_writes_blocked` was 0.

**Cause.** A cluster with a leader and a quorum of answers counted as one that commits.

**Fix.** Writes are blocked when every quorum of the running nodes includes one whose log write is overdue. The disk flag was not used,
because a waiting checkpoint sets it too. The first version counted a node that was down as one that writes.

Later, full disks came to refuse puts at once, so no log write was overdue, and the same script failed again. The script was right: a cluster that refuses
every put for lack of disks is blocked too (`TestPutsThatFullDisksRefuseAreAnOutage`).

**Cost.** None.

**Test.** `TestWritesAreBlockedWithoutAQuorumOfWorkingDisks` in `internal/orchestrator/core`.
