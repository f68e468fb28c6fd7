# Clients stayed with a failed gateway behind a load balancer

**Found by** a model tester, on real processes.

**Symptom.** 16 clients reached two gateways through one address of haproxy. One gateway was cut off from the nodes. Its 8 clients got no answer for the whole fault of 25 s, and their leases expired.

**Cause.** The router took an address for one server. It dialed none that had an answering connection or a pending dial. `chooseEndpoint` did the same for a cluster.

**Fix.** An address that no topology has listed, or the only listed one, may be shared. A search dials it again with its own backoff, whatever connections it has.
A search also lasts until the watches have left a gateway that is shutting down; before, a client that could not reach the nodes waited for that gateway's close.
The longest put took 1.7 s, and 2.4 s with a paused gateway. [The decision](../shared-connections.md#one-address-several-servers) has the options.

**Cost.** While all nodes are down, such a client dials its gateway as often as one with several addresses. A client of a cluster with one or two unlisted addresses can have three dials pending, as with five.

**Tests.** `balancer_test.go` in `internal/flow/route`.
