# The standby answers a read at an uncertain revision before the jump

**Open. Found by** a model tester of the core's fixes, from reading. A test of the store confirms it; it has not been shown on real processes.

**Symptom.** After a restore, the mirror can deliver uncertain changes in an earlier page than their jump. In between, a monotonic read at one of their
revisions returns the restored history's state, not the compacted error. A client that has that revision from the lost history is not told.

**Cause.** `prepareRange` calls `CheckCertain`, which ignores an announced gap, [because replicas must agree on it](bug-standby-watch-skips-silently.md).

**Fix to try.** None has been tried. Use `FindEventGapEnd` in local reads only. A checkpoint lacks the announcement, so a node that has just loaded one would still answer.

**Test.** `knownissues` TestReadAtAnUncertainRevisionFailsBeforeTheJump, an expected failure.
