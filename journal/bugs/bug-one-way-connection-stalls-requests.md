# Requests kept returning to a connection that delivered none (partly fixed)

**Found by** a model tester of the clients, with a proxy that dropped one connection's bytes toward the node. `f45320d` has it too.

**Symptom.** A client without a lease, or with a TTL of 10 s or more, waited 3 to 6 s for a put every 6 to 11 s, without end.

**Cause.** Heartbeats kept the session active. A stall moved its requests for one stall timeout, and then they returned. Only a renewal's timeout sent a ping.

**Fix.** A stall sends a ping too. If it is unanswered when the requests would return, the session counts as silent.
The renewals' timeout of 1 s was not used: the requests are elsewhere meanwhile, and on a congested network it would add dials.

**Cost.** One ping for each stall. The first wait of 3 to 6 s remains.

**Second fix.** The renewal's timeout of 2 s and the ping's of 1 s still outlasted a TTL of 3 or 4 s. With a TTL below 6 s, an unanswered renewal is now followed by the ping
1.5 s before the lease would lapse, but no sooner than after 300 ms. No timeout is shorter, and a node's read loop answers a ping however long its queues are.
The cost is one ping for each such renewal. On real nodes, the lapses of 26 leases fell from 26 to 0 with a TTL of 3 s, and from 26 to 1 with 4 s, beside other load.

**Third fix.** Another model tester found that a client without a lease stayed on such a connection for good if its requests had timeouts of 1 or 2 s, or if it only opened a watch:
no request waited long enough for a stall. A request that ends without a reply, and an attach, are now followed by a ping after 2 s without an answer.
That ping has the rest of the stall timeout. An answer to an earlier attach restarts the 2 s, so that a backlog of many watches does not cause one move after another.
The cost is at most one ping for each such request or attach. `TestClientLeavesAOneWayConnectionWithoutALongRequest` and `TestOnlyAnUnansweredAttachIsFollowedByAPing` show it.

**Still open.** A lease with a TTL of 2 s lapses before the ping's timeout, as it does in any stall of 2 s. `TestKnownIssuePermittedStallLapsesTheShortestLease` shows the latter.

**Tests.** `TestClientWithoutALeaseLeavesASessionThatOnlyReceives` and `TestShortLeaseStaysValidOnAOneWayConnection` in `client`, whose case of 2 s is expected to fail.
`TestPingAfterAStallMayBeAnsweredUntilRequestsWouldReturn` and `TestUnansweredRenewalIsFollowedByOnePingInTimeForAFailover` in `route`.
`TestKnownIssueOneWayConnectionDelaysAWrite` in `client` shows the first wait, and is expected to fail.
