# A rollback waited for a seed that a gate refused

**Found by** a model tester of the operator's tools.

**Symptom.** After a promote and an upgrade, the source's machines were restored with the older build. `status` called the rollback delayed and raised no alert, and `rollback all` blamed the lag without end.

**Cause.** The automatic seed discarded its gate's refusal, and the rollback's gate did not include that gate.

**Fix.** One check reports a needed seed that is refused, for builds, disk space, memory or identity. The rollback's gate and the new alert `seed_refused` use it.

The first attempt passed its test with an erased source, but not the real case: only the orchestrator's timer detects a rewound standby, so `status` saw no need for a seed.
A quorum of builds below the primary's feature version now proves that need.

**Cost.** None. An orchestrator that still runs the older build still waits.

**Test.** `TestRollbackNamesTheGateThatRefusesTheSourcesSeed`.
