# Another site's gateways were shown as serving

**Found by** a model tester, whose plan without TLS gave one site the gateway addresses of another, with the same gateway names. `preflight` passed and `status` said `serving`,
while the clients refused those gateways and stayed on the nodes.

**Fix.** The check compares the keyspace in a gateway's status with the site's.

**Test.** `core` TestGatewayOfAnotherKeyspaceIsNamed.
