# One stale read marked an etcd primary as reverted

**Found by** a model tester, by reading. It was reproduced in the simulation, and not on real etcd.

**Symptom.** A bridge or gateway read the primary at a revision below the standby's cursor, and overwrote its epoch key. The site then served nothing until a restore. The orchestrator raised `restore_needed` from the same read.

**Cause.** The [check](../etcd-reverted-primary.md) trusted one linearizable read for a permanent verdict. The mark compares the epoch key, so it survived a stale epoch but not a stale revision.

**Fix.** A suspicion is confirmed by the same reads in transactions that etcd must log, because their other branch has a delete. A member answers those only when it applies them. They change no revision, and pass a full quota.

**Cost.** A few log entries for each suspicion, and one for each of the orchestrator's polls until a gateway or bridge has marked the cluster.

**Test.** `TestStaleReadsProveNoRevert` in `test/etcdmirror`, and a mutation. `TestLoggedReadGivesTheSameStateOnEtcdAndV2` (`external`) sends such a read to real clusters.
