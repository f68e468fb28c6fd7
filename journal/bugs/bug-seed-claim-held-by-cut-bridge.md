# A bridge without a source kept its claim on a seed

**Found by** a model tester of the migration. One bridge lost its path to the source, the other restarted, and the seed never completed.

**Cause.** Asking a node where to continue renewed the claim, and the first bridge asked every 200 ms.

**Fix.** Only a chunk renews a claim.

**Cost.** None.

**Test.** `store` TestBridgeThatSendsNoChunkLosesItsClaim.
