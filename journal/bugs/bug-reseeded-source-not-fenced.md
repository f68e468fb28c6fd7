# A v0.1.0 backup was not fenced once the source had been erased

**Found by** a model tester of the core. After a promote, the source was discarded or lost its disks, and was seeded again. After the retire its backup
of v0.1.0 was restored, and acknowledged a put beside a running orchestrator.

**Cause.** Such a backup is known only by its instance, and the record kept that of the latest seed. A new instance replaced it. A discard keeps the instance,
but [an earlier fix](bug-unseeded-target-is-fenced.md) took the empty cluster for one that had never held the keyspace.

**Fix.** The record keeps the first instance of the source that held the keyspace. That replaces the flag for an empty one.

**Second fix.** That record was later deleted, and a link named only the latest instance, so nobody recognized the backup. From feature version 5 each link carries the source's first instance
forward from the previous one. Bridges, gateways and the orchestrator fence by it. An instance that an earlier release has already dropped from the link is lost.

**Tests.** `core` TestFirstInstanceOfAReseededSourceIsFenced; `replication` TestBackupOfTheSourcesFirstInstanceIsFenced.
