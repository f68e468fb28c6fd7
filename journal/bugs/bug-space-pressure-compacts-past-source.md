# A v2 primary compacted past its detached etcd source

**Found by** a model tester. The primary was 78% full, and a stop of the source for 45 s cost a seed.

**Cause.** v2 does not know the position of an etcd standby, and kept only 30 s of history from 75% of its limit.

**Fix.** While its epoch key shows an async link, that starts past 85%, where the orchestrator gives up a lagging standby
anyway. Holding all compactions, as first planned, would fill a primary with `async_reverse_mirror` and a healthy source.

**Cost.** Such a primary has 15% instead of 25% of its limit for the writes of `--min-history`. `--max-history` still applies.

**Test.** `store` TestSpacePressureKeepsTheHistoryOfADetachedEtcd.
