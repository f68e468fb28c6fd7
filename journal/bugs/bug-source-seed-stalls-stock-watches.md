# A seed of the source stalled its etcd clients' watches

**Found by** a model tester.

**Symptom.** While the source was seeded again, its nodes took all watches back from the gateways. Events were 4 to 7 s
late.

**Cause.** Forwarding read the routes of the node's own cluster, which a seed erases.

**Fix.** It takes the gateways' routes while its cluster has no usable copy, or an earlier epoch.

**Cost.** None.

**Test.** `forwarding` TestNodeWithoutACopyFollowsTheRoutesOfTheSite.
