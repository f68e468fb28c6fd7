# A target that a restore had fenced counted as a retired source

**Found by** the random simulation. The source was restored and then reverted to before the migration, and the orchestrator was wiped. The override that `status` named was refused.

**Cause.** `checkTargetIsNotRetired` took any fence with a later epoch for the retire of a migration in the other direction.

**Fix.** Not if the target's link lists this plan's source first, and that source answers with a copy.

**Test.** `simulation` TestMigrationKeepsItsPromises, seed 1623.
