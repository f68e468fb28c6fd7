# A cluster's first removal stranded its clients

**Found by** a model tester.

**Symptom.** `member remove` drained a node within 0.2 s. A client that listed only that node never learned of another,
and lost its lease.

**Cause.** The command published a topology only after the first change.

**Fix.** It also publishes the voters before the first step if no topology lists the cluster, and waits for the clients
as after any other publication.

**Cost.** Such a removal takes 5 s longer.

**Test.** `membership` TestFirstChangeIsPrecededByATopology.
