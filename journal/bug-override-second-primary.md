# An override left two primaries

**Found by** a model tester of the operator's tools, and a model that reviewed the admitted limits. Two `recover --without-orchestrator` commands reached the same epoch, so neither cluster was fenced. One also succeeded beside a running orchestrator that had detached the other cluster.

**Cause.** The epoch was the highest visible one plus 100, and the command never asked the replicas.

**Fix.** The epoch is at least the seconds since the start of 2026, even for the source and odd for the target. A tie-break alone was not enough: the later override can start from the lower epoch. The command is refused while a replica answers as the leader.

**Cost.** Epochs after such an override are large, and the command takes 2 s longer. The orchestrator's certificate may now read the API. An orchestrator that the operator cannot reach is still not detected.

**Test.** `core` TestLaterOverrideOutranksAnEarlierOne; `cli` TestRecoverPrimaryEndsTheWaitForALostCluster.
