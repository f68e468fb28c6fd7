# A replaced target that kept running held its clients back

**Found by** a model tester. Before the seed, the plan's target got other machines under the same name, and the first, empty ones kept running.
Gateways and clients that listed those never moved, so `move` was interrupted and `retire` refused.

**Cause.** No topology had listed the configured addresses, and they answered under the target's name. So they counted as its alias, and the topology's were never dialed.

**Fix.** For the client's assigned cluster, only a serving node ends the alias timeout. Such a client therefore moves 5 s late.
Ignoring every answer of an empty cluster would have avoided that delay, but each client behind a proxy would then dial the planned addresses during a seed.

**Test.** `route` TestClientLeavesAConfiguredClusterThatOnlyHasTheNameOfItsTarget.
