# A defragmentation of etcd's leader stopped every watch

**Found by** a model tester.

**Symptom.** While the primary's leader was defragmented for 12 s, no watch through a gateway got an event, and reads and
writes paused for 3.5 s. Its followers served throughout.

**Cause.** Since the [fix for large deletes](bug-follower-cancels-large-delete.md), a leader that answers health checks kept
all of its calls for 30 s. That included the gateway's one watch of all keys, the bridges' readers, and the reads of the state.

**Fix.** It keeps only what cannot be repeated. Read-only transactions and readers are cancelled after 1 s, and continue on a
follower. The longest gaps are now 1.4 s for writes with a timeout of 1 s, and 1.3 s for reads and events. A delete of
300,000 keys on three members, which took 6.8 s, still succeeds without a recovery.

**Rejected.** Failing the leader once a follower's revision has advanced by more than one. New writes go to the follower
during a large delete too, so that would cancel the delete again.

**Cost.** A large delete can move the readers to a follower. A write that the leader already has still waits, up to etcd's
own timeout of 7 s, and holds its slot: nothing tells the gateway whether the leader is applying it.

**Test.** `etcd` TestStalledLeaderKeepsItsWritesButNotItsReadsAndWatches.
