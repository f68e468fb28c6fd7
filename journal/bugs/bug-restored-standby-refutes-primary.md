# A restored standby took over from an intact primary

**Found by** a model tester of recovery. After a promote, the source was restored from an earlier backup with 50 uncommitted puts, and the target restarted with intact disks.
The target was fenced and the backup took over. Every write since the promote survived only in a quarantine.

**Cause.** The [comparison of digests](bug-restored-tail-erases-writes.md) took any difference as proof that the primary's tail was uncommitted. A difference does not say whose tail that is.

**Fix.** A copy refutes a primary's tail only if it has a later epoch, or ends with a mirrored change, which must have been committed.

A tail that ends with a promote needed [another fix](bug-uncommitted-promote-is-served.md).

**Cost.** None. The restored standby is quarantined, although no client saw its tail.

**Test.** `simulation` TestTailOfARestoredStandbyRefutesNoPrimary.
