# A rehearsal on a copy of a cancelled source shared its id

**Found by** a model tester of the [migration id](../etcd-migration-identity.md) and its witnesses: the rehearsal seeded
the planned target, so the production gateways marked their healthy source as reverted. Once they wrote to that target.

**Cause.** A claimed id was usable on any primary, and `init` reused an id that the cluster had.

**Fix.** Every id is usable only on the cluster id on which it was made, and `init` always makes a new one outside a
migration. A source that was seeded again therefore needs `init` after a cancel. A copy of the data directory keeps the
cluster id, so only `init` separates that one.

**Test.** `TestCopyOfACancelledSourceNeedsANewID` and `TestInitGivesOneIDToEachMigration`.
