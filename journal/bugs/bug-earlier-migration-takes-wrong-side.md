# A gateway or bridge of the previous migration took the wrong side

**Found by** a model tester: a forgotten gateway served the next migration's standby, so a lock had two holders and a
put was lost. A forgotten bridge renewed every lease of the next migration's primary, so dead locks stayed.

**Cause.** An epoch names its primary only as source or target, and the next migration swaps those.

**Fix.** The next seed deletes the earlier [migration id](../etcd-migration-identity.md), and is refused without a new
one. A bridge renews no lease of a cluster without an epoch of its own migration. Processes of v0.3.0 must still be
stopped.

**Test.** `TestProcessesOfAnEarlierMigrationStopAtTheNextSeed`, `TestSeedNeedsANewMigrationID` and
`TestInitGivesOneIDToEachMigration`. The reproduction's harness now runs `cutover init`, and puts the id into the plan.
