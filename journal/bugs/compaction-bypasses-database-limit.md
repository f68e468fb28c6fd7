# Compactions let a node hold any amount of history

**Found by** a model tester, who overwrote 100 keys of 1 MiB 200 times a second and compacted at each `NoSpace`. A node with a limit of 1 GiB passed 4 GiB in 11 s.

**Cause.** The limit stopped counting history at its compaction. The trim came 10 to 20 s later, only up to the last checkpoint, and never while a checkpoint or a rewrite of the base pinned the history. Checkpoints that followed each other pinned it all the time.

**Fix.** [The node measures what it holds](../unfreed-space.md), frees it without delay above its limit, and puts are refused once a quorum holds half a limit more. An incremental checkpoint pins only the history that it writes.
The script peaks at 2,956 MiB over 75 s.

**Cost.** Under such pressure compacted history is gone within a second, so a watch that resumes from it is compacted, as etcd permits.

**Tests.** `TestCompactedHistoryStaysWithinItsAllowanceOfMemory`, `TestIncrementalCheckpointDoesNotPreventATrim`, `TestUnlimitedOverwritesStayWithinMemoryAndDiskAndContinue`.
