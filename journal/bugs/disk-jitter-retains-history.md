# With 10 ms of disk jitter a node freed no history

**Found by** a model tester, who delayed every fifth `fdatasync` under 24 MB/s of overwrites. Compacted history grew past 2 GiB in memory.

**Cause.** The pacer fell to the rate of the log plus 4 MiB/s. Checkpoints shared that with the rewrite of the base, so both fell behind, and nothing is trimmed past the last checkpoint or during a rewrite.
The samples for the trim's delay also stopped during a rewrite, which added 10 to 20 s.

**Fix.** [Pacing is suspended](../unfreed-space.md) while 512 MiB of puts lack a checkpoint, or a rewrite is 64 MiB behind the store's growth. Another goroutine takes the samples. The script peaks at 1,269 MiB over 180 s.

**Cost.** On a disk that slow, background writes now take bandwidth from the log.

**Test.** `TestBacklogSuspendsPacingWithoutALackOfSpace`.
