# A seed past its retention limit repeated without end

**Found by** a model tester of the operator's tools. With a small `retention_bytes`, `cutover seed` opened one seed after another and named no cause.

**Cause.** The step opened a new seed for each broken link, and each one restarted its timeout.

**Fix.** The step ends as `interrupted` after three such seeds, and names the limit. The orchestrator still seeds again by itself, which succeeds once the writes subside.

**Cost.** None.

**Test.** `core` TestSeedThatKeepsExceedingItsRetentionEnds.
