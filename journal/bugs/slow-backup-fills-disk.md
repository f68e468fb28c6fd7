# A slow backup filled its node's disk for good

**Found by** a model tester, who read a backup at 500 kB/s under 6 MB/s of overwrites, on disks of 640 MiB.

**Cause.** The backup pinned the history for up to an hour, so no trim and no new base could free it. A verification's scan did the same.

**Fix.** A node that is [short of space](../unfreed-space.md) ends the backups and scans that hold compacted history, before any put is refused. The error names the cause. A backup no longer pins history from before the compaction, which it never wrote.

**Cost.** Such a backup fails. Under the highest accepted write rate, nearly every one does.

**Tests.** `TestCompactedHistoryAndAStalledBackupFillNoDisk`, `TestReadersEndBeforePutsAreRefused`.
