# A standby with stalled disks filled the primary's database

**Found by** a model tester of [an earlier fix](bug-lost-standby-fills-database.md). The link broke as intended, but the automatic seed then held the history until puts were refused.

**Cause.** Any standby that answered during a seed was exempt, and answering needs no disk.

**Fix.** A confirmation carries the node's count of staged chunks. Only a new maximum for the open seed is progress. At feature version 2 the count may be missing, so a standby that has begun the seed and answers stays exempt.

**Cost.** One field. With a nearly full database, a seed starts again if the answering node stages nothing for `--min-history`, even while slower nodes still copy.

**Test.** `store` TestStalledSeedDoesNotKeepTheDatabaseFull; `compaction` TestRepeatedSeedCopyIsNoProgress. The tester's script passed 3 of 3 runs.
