# A lost target filled the source's database

**Found by** a model tester of the core. With the keys at 60% of the limit and the target dead, the source refused puts. When the target returned empty, no seed started.

**Cause.** Compaction waits for the standby's acknowledgement, and only the retention limit broke the link. The database could fill first. A seed is refused for a full database, so each waited for the other.

**Fix.** The next write breaks an async link if the standby has not advanced for `--min-history`, the database is 75% full, and the retained changes exceed its free space.
A standby [whose seed advances](bug-stalled-seed-fills-database.md) is exempt, so that a full database can still move to larger machines. The write carries a low retention limit, so no command changed.

**Cost.** Such a standby needs a new seed.

**Test.** `store` TestLostStandbyDoesNotKeepTheDatabaseFull; `compaction` TestOnlyAStalledStandbyThatFillsTheDatabaseBlocks.
