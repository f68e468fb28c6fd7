# One stale source node prevented every forced rollback

**Found by** a model tester of the migration.

**Symptom.** A source follower was cut off from its peers before the seed. When the target was lost after the promote, writes never resumed.

**Cause.** A cluster's contact age was the lowest of its nodes, and a node without a link reports 0.

**Fix.** Only nodes that have applied the cluster's current link, and know its leader, count for the contact age and the lag. The lowest age is kept:
a median would let three busy nodes cause a rollback while two still serve. The simulation's statuses had named no leader, and now do.

**Cost.** None.

**Test.** `TestOneSourceNodeDoesNotHideALostTarget`.
