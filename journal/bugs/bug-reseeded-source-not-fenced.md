# A v0.1.0 backup was not fenced once the source had been erased

**Found by** a model tester of the core. After a promote, the source was discarded or lost its disks, and was seeded again. After the retire its backup
of v0.1.0 was restored, and acknowledged a put beside a running orchestrator.

**Cause.** Such a backup is known only by its instance, and the record kept that of the latest seed. A new instance replaced it. A discard keeps the instance,
but [an earlier fix](bug-unseeded-target-is-fenced.md) took the empty cluster for one that had never held the keyspace.

**Fix.** The record keeps the first instance of the source that held the keyspace. That replaces the flag for an empty one.

**What remains.** A link names only the latest instance, so after a loss of the source's disks the bridges alone do not recognize that backup. Nor does an orchestrator whose log began after that loss.

**Test.** The discard and wipe cases of `core` TestOnlyTheOriginalSourceIsFencedByItsInstance. `replication` TestKnownIssueBridgeMissesABackupOfAnEarlierInstance is an expected failure.
