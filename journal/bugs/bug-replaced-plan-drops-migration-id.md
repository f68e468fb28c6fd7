# A replaced plan without the migration id disabled the recoveries

**Found by** a model tester of the [migration id](../etcd-migration-identity.md) and its witnesses: `resume
--replace-plan` accepted a plan from before `init`, and no forced rollback followed the loss of the target.

**Cause.** The review of a submission compared only the clusters' endpoints.

**Fix.** It compares the id too, and refuses another one during a migration.

**Test.** `TestInitGivesOneIDToEachMigration`.
