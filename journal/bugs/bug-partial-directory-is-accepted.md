# Partly restored and incomplete directories were accepted

**Found by** two model testers. After `rsync -a --delete` from a backup, a cluster served an old value. `restore --from-data-dir` loaded 18 of 20 keys from a copy without its last segment.
A node without `members.root` never rejoined, and called its healthy peers missing.

**Cause.** A missing file counted as an empty one. rsync skips unchanged files, so every recorded inode stayed. Nothing named the last segment, or the membership that a checkpoint needs.

**Fix.** `file-identities` holds its own identity and the end of the log, and is replaced at each new segment and at a clean stop. rsync must replace it, or leave a record of a segment that it has deleted.
Either makes the directory a copy, as does a missing record to which a segment refers. A restore refuses a log that ends early. A checkpoint names its membership, and an older members root is corruption.

No feature version is needed: an older build leaves the end stale, and a stale end is a valid lower bound. For the same reason a full disk skips the update.
A short log is not treated as corrupt, which would move aside the data of a whole cluster.

**Cost.** Two more syncs for each 8 MiB of log, on the append path, and at a stop. They were not timed. Rehearsals deleted the record to emulate a volume snapshot, and now write a new one.

The copy of a crashed node that ends inside its last segment needed [another fix](bug-truncated-copy-of-crashed-node.md).

**Tests.** `disk` TestRestoreOfOnlyTheChangedFilesIsACopy; `consensus` TestIncompleteCopyIsNotRead and TestNodeWithoutItsMembersRootRejoins.
