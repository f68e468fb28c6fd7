# A replaced disk returned with the only copy of a write, and was overwritten

**Found by** a model tester. Five nodes were killed 10 ms after a write. Four were reverted, and the fifth started empty. Its old disk then joined without a refusal, and the write was gone.

**Cause.** A restart that counted an empty disk recorded nothing, and the old disk had not stored the write's commit index.

**Fix.** An unverified poll [records the disks that it counts](../witnesses.md). Another disk exits with status 78 before a restart's term replaces its last entries. That also covers a replacement by an older disk.

**Tests.** `consensus` TestReplacedDiskWithTheOnlyCopyIsKept and TestReplacedDiskThatLacksNothingCatchesUp.
