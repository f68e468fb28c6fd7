# A chunk from before a wipe passed as the current one

**Found by** a model tester of the core, twice in one run that replaced files with earlier copies. It had no script of its own.

**Symptom.** A v2 node exited with `this build cannot interpret it`, instead of setting its directory aside and rejoining.

**Cause.** Chunk IDs started at 1 again in an emptied directory, and after the backup's last one in a restored directory. The ID is the checksum's only salt,
so an earlier file with the same name was valid.

**Fix.** Each start skips a random number of IDs, below 2³⁸. IDs from the clock were rejected, because a restore may set it back too.

**Cost.** Up to a few bytes for each chunk in a root. The format is unchanged.

**Test.** `TestChunkOfAnotherHistoryIsCorrupt` in `internal/disk`. The tester's run was not repeated.
