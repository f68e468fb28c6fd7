# A restored standby took over from an intact primary

**Found by** a model tester of recovery. After a promote, the source was restored from an earlier backup with 50 uncommitted puts, and the target restarted with intact disks.
The target was fenced and the backup took over. Every write since the promote survived only in a quarantine.

**Cause.** The [comparison of digests](bug-restored-tail-erases-writes.md) took any difference as proof that the primary's tail was uncommitted. A difference does not say whose tail that is.

**Fix.** A copy refutes a primary's tail only if it has a later epoch, or ends with a mirrored change, which must have been committed.

**Still open,** and shown on real processes by a model tester of this fix: a tail of uncommitted puts that ends with an uncommitted promote has the primary's epoch. That standby is resumed, and its watches receive the tail.
Fencing a standby with an unacknowledged end did not close it; a status reports the peer's position without a comparison of digests. TestTailWithAnUncommittedHandoverIsNeverReleased is expected to fail.

**Cost.** None. The restored standby is quarantined, although no client saw its tail.

**Test.** `simulation` TestTailOfARestoredStandbyRefutesNoPrimary.
