# Requests kept returning to a connection that delivered none

**Found by** a model tester of the clients, with a proxy that dropped one connection's bytes toward the node. `f45320d` has it too.

**Symptom.** A client without a lease, or with a TTL of 10 s or more, waited 3 to 6 s for a put every 6 to 11 s, without end.

**Cause.** Heartbeats kept the session active. A stall moved its requests for one stall timeout, and then they returned. Only a renewal's timeout sent a ping.

**Fix.** A stall sends a ping too. If it is unanswered when the requests would return, the session counts as silent.
The renewals' timeout of 1 s was not used: the requests are elsewhere meanwhile, and on a congested network it would add dials.

**Cost.** One ping for each stall. The first wait of 3 to 6 s remains, and a lease with a TTL of 3 s can expire before its renewal has timed out and the ping has too.

**Tests.** `TestClientWithoutALeaseLeavesASessionThatOnlyReceives` in `client`, and `TestPingAfterAStallMayBeAnsweredUntilRequestsWouldReturn` in `route`.
