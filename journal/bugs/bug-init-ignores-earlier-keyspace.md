# `init` created an empty keyspace although the orchestrator knew the site's

**Found by** a model tester of the operator's tools. After a retire, the next migration's source started on empty directories. After a `pause` under the new plan, `init` succeeded.

**Cause.** A plan with other clusters moves the record's epoch to `EarlierEpoch`, which the gate did not read.

**Fix.** It reads both.

**Cost.** A site that reuses a name for unrelated clusters needs another name, or `init --endpoints`.

**Test.** `core` TestInitIsRefusedAfterAStepOfTheNextMigration.
