# The next migration of a v2 target ignored the gateways of the migration from etcd

**Found by** a model tester: `run --retire` passed while those gateways served clients, who then had no service.

**Cause.** No status counts their sessions, and they know only that cluster.

**Fix.** Every status of a standalone node says whether it holds the epoch key, and the seed is refused while it does. A
running gateway restores that key, so deleting it too early does not pass the gate. It costs one read of a key for each
status. Nodes of v0.3.0 do not report the key.

**Test.** `TestSiteFromEtcdIsAnOrdinaryV2Site`. The reproduction's harness now runs `cutover init`, and puts the id into
the plan.
