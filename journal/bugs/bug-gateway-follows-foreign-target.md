# Gateways followed the target of another migration

**Found by** a model tester: a rehearsal's target started at the planned addresses. Within 1 s reads returned its
values, and puts went to it.

**Cause.** A gateway followed the highest epoch of either cluster.

**Fix.** It sees no epoch of a cluster without the plan's [migration id](../etcd-migration-identity.md).

**Test.** `TestGatewayIgnoresTheTargetOfAnotherMigration`. The reproduction's harness now runs `cutover init`, and puts
the id into the plan.
