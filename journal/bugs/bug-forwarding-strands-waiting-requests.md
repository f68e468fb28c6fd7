# A node that began to forward left its waiting requests in the store (fixed)

**Found by** a model tester, on real processes: after `move etcd-gateway`, one source node was cut off from its peers for 12 s, but not from the gateways.

**Symptom.** Calls that were in that node's store waited for the whole 12 s. Five of eight clientv3 sessions with a TTL of 10 s lost their leases, one of a client that listed every node.

**Cause.** Only an outage ends a waiting call or a keepalive stream. A node that forwards new requests is serving, so it has none. A stream answers in order,
so one stalled renewal held all later ones, although those succeeded through a gateway.

**Fix.** When the gateways get the new requests, the node cancels the waiting reads and renewals, and repeats them there. A stock write has no ID, so it cannot be repeated.
It waits 2 s more, which outlasts an election, and then has an unknown outcome. Failing it at once would have failed writes in ordinary elections and steps.
The same applies to forwarded requests when the node serves again.
In the same run, no lease was lost and the longest call took 2.9 s.

**Test.** `TestWaitingRequestEndsWhenTheOtherSideTakesOver`.
