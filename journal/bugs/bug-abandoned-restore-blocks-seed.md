# An abandoned restore blocked every seed

**Found by** a model tester that interrupted a restore, and then ran the override that `status` named. The half-restored source was never seeded, so rollback stayed
unavailable. `cutover init` exited 0 with `already holds keyspace 0`.

**Cause.** A cluster that awaits a restore is seeding with keyspace 0. The state machine and the orchestrator took that for another keyspace.

**Fix.** `Control.IsVacant` covers an empty and a restoring cluster. A seed may replace either: only a primary seeds, and a restore is refused beside one.
A delayed seed of the lost primary has a lower id than the restore, and no effect. `init` fails, because it would hide the unfinished restore behind an empty keyspace.

**Test.** `test/backup` TestAbandonedRestoreIsReplacedByASeed.
