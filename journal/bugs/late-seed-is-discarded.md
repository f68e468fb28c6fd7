# A standby node that finished a seed seconds late discarded it

**Found by** a model developer in [the heavy load at scale 5](../wide-load-third-series.md#heavy-at-scale-5). Two nodes had all 5.6 GB, fetched a checkpoint instead, and served 110 s later.

**Cause.** A node shows no progress while it indexes its image. The bridge completed the seed after 2 s without progress, and a node that applied the completion before its image was ready took it for missing.

**Fix.** The completion waits on that node for the indexing. The bridge also waits an eighth of the copy's duration, if that exceeds 2 s, for a node that answers and has part of the image.

**Cost.** A seed with a node that answers but is stuck takes an eighth longer. The load at scale 5 was not run again.

**Tests.** `TestCompletionOfASeedWaitsForAnImageThatIsBeingIndexed`, `TestLargeSeedWaitsLongerForANodeThatIndexesIt`.
