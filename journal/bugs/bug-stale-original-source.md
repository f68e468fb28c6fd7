# A v0.1.0 backup was not fenced after a cancelled migration of another keyspace

**Found by** a model tester of [the previous fix](bug-reseeded-source-not-fenced.md), which caused it. After `seed` and `cancel`, both clusters were emptied and another source was migrated
with the same orchestrator log. After the retire its backup of v0.1.0 was restored, and acknowledged a put.

**Cause.** `Record.OriginalSource` was set once, and kept the first keyspace's instance. A record that had `Instances` but not that field never got it.

**Fix.** It is reset when the record takes another keyspace, and completed whenever it is 0 while a seeded source holds the keyspace.

**Test.** Two cases of `core` TestOnlyTheOriginalSourceIsFencedByItsInstance.
