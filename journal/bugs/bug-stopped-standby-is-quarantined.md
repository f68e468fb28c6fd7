# A standby that did not answer was quarantined

**Found** by a model tester. v0.3.0 has it too.

**How it showed.** The source's quorum had restarted once before the migration. After the loss of the source, `retire --abandon-source` was refused, because that cluster held "the changes of revisions 0-0". The advice was a `--discard` that cannot be parsed, or a lossy override. Stopping the old nodes after an ordinary retire raised the same alert.

**Cause.** A cluster that does not answer has the zero status. Its history was compared with the base of the primary's first branch. If the restart preceded the keyspace's first change, both have sequence 0 and different revisions, which counts as a fork.

**Fix.** A standby at sequence 0 holds no change, so it has none that the primary lacks.

**Test.** `TestLostSourceIsNotQuarantined`. A first test, in the simulation, passed without the fix, because its clients had written before the restart.
