# Stock writes failed through a cluster that was being seeded

**Found by** a model tester of the migration.

**Symptom.** On a site that had seen over 200,000 writers, every stock put through a detached source failed with an unknown outcome during its seed.

**Cause.** A node stamps a stock write with its own released position as the floor, which is revision 1 after the erasure. The primary had evicted writers since
then, so it could not rule out that it had executed the write. A standby that lags far behind had the same problem.

**Fix.** The floor is the later of the node's own position and the one that an async primary last confirmed, which that primary has released. A cluster that is being seeded waits for its first
confirmation. The floor is stamped when the write first leaves the node, and never changes afterwards.

**Cost.** At most one more round trip for the first writes of a seed.

**Test.** `TestSeedingClusterStampsThePrimarysPositionAsMinRevision`.
