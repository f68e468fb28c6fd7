# An upgrade from v0.1.0 adopted an emptied source

**Found by** a model tester of the operator's tools. The source lost its disks after a promote under v0.1.0. After the upgrade the intact target served nothing, and `status` offered the empty source as the override.

**Cause.** A record of v0.1.0 has no keyspace, so the orchestrator took the source's new id, and the target counted as foreign.

**Fix.** If the record has a seed that only the target knows, the target's link defines the keyspace.

**Cost.** None. v0.1.0 made that source a primary with data of its own, so it must be emptied again before a seed.

**Test.** `core` TestRecordWithoutAKeyspaceTakesThatOfItsSeed.
