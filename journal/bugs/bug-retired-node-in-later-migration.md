# Retired nodes in a later migration (fixed)

**Found by** a model tester, who ran a second migration on real processes under clients that listed only the first source.

**A reused name.** The new target had the name of the retired source, as in blue, green, blue. From its seed on, the retired nodes took
themselves for members of the site again, and stopped forwarding library clients, whose leases expired. Stock clients continued, because a node that
is not serving forwards them anyway. `Control.Excludes` compared only names. It now also compares the instance in the link with the node's own.
Refusing the name was the alternative, but the orchestrator does not know every name that a running node may have.
Test: `TestOnlyALaterStateWithoutTheClusterRetiresANode`.

**Invisible clients.** The second `retire` said to stop the bridges unless their gateways have clients, and `cutover status` listed none, while twelve were
being forwarded. The retired nodes are in no plan, so nobody polls them. A gateway whose plan has no v1 source now lists the nodes that are connected to it.
Test: `TestGatewayOfTheNextMigrationListsForwardingNodes`.

**A plan without gateways.** Retired nodes adopted its empty list at once, although the gateways still ran, and their clients' watches stalled.
A node that no plan lists could never have learned another address. It now keeps the addresses that it has. Test: `TestRecordKeepsItsGatewaysIfAPlanHasNone`.
