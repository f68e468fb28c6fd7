# Gateways gave data to roles that may only read their status

**Found by** two model testers.

**Symptoms.** A monitor, and another site's gateway or bridge, read and wrote every key through a gateway in front of etcd whose `gateway_tls` trusted the authority of `cutover certs`.
A bridge's or gateway's certificate wrote through a dedicated gateway.

**Causes.** The first listener discarded every identity but a client's, and a peer without one has etcd's full access. The second admits both roles so that they can poll an inherited address, and then gave them their rights at a node.

**Fix.** In front of etcd, an identity of another site fails the handshake. The orchestrator, operators and monitors get a policy that permits no key, because the plan's `tls` certificate, which polls the status, may be one of them.
A dedicated gateway answers a session of a bridge or gateway with `Unavailable`, after which it tries another address.

At first the site's own nodes, bridges and gateways kept full access in front of etcd, because each holds or copies every key. A third tester showed that a v2 standby's key could then write to the primary, which it otherwise cannot.
That gateway now gives keys only to a client's identity, or to a certificate without one. Any other role gets the status.

**Cost.** None.

**Test.** `TestLimitsHoldInFrontOfStockEtcd` in `test/authorization` (`external`), `TestEtcdListenerLimitsEachRole` in `internal/network/security`, and `TestGatewayServesNoSessionOfABridgeOrGateway` in `muxserver`.
The tester's script for the second excused a role that a table in the manual listed. That table is gone, and the script now excuses none.
