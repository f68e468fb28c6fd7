# Overwrites with compactions filled a disk for good

**Found by** a model tester: 30 MB/s of overwrites, a compaction every 2 s, and disks of 768 MiB. Two of three disks filled with a database of 93 MiB, and a restart did not help.

**Cause.** Compacted history leaves the disk only after a trim, a new base and a checkpoint. The log took the space that those need.

**Fix.** [Puts stop while that space is left](../unfreed-space.md), and the node frees space without delay before that. The script ends with 364 to 393 MiB in use, on v1 and v2. With 20 keys it also holds on disks of 32 and 64 MiB.

**Cost.** Puts are refused once a quorum's free disk is below the size of the current keys plus a margin, also if other files are the cause.

**Tests.** `TestCompactedHistoryAndAStalledBackupFillNoDisk`, `TestOnlyAQuorumWithoutRoomRefusesPutsAndNothingElse`, `TestFullNodeFallsBehindUnlessTheQuorumNeedsIt`.
