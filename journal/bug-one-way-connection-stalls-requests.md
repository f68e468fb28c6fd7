# Requests kept returning to a connection that delivered none (partly fixed)

**Found by** a model tester of the clients, with a proxy that dropped one connection's bytes toward the node. `f45320d` has it too.

**Symptom.** A client without a lease, or with a TTL of 10 s or more, waited 3 to 6 s for a put every 6 to 11 s, without end.

**Cause.** Heartbeats kept the session active. A stall moved its requests for one stall timeout, and then they returned. Only a renewal's timeout sent a ping.

**Fix.** A stall sends a ping too. If it is unanswered when the requests would return, the session counts as silent.
The renewals' timeout of 1 s was not used: the requests are elsewhere meanwhile, and on a congested network it would add dials.

**Cost.** One ping for each stall. The first wait of 3 to 6 s remains.

**Still open.** The renewal's timeout of 2 s and the ping's of 1 s outlast a TTL of 3 s. On a busy host the margin makes them outlast one of 4 s:
22 of 48 such leases were lost before the fix and 26 of 48 after it, mostly all or none in a run. Shorter timeouts were not tried; they would add dials in an overload.

**Tests.** `TestClientWithoutALeaseLeavesASessionThatOnlyReceives` in `client`, and `TestPingAfterAStallMayBeAnsweredUntilRequestsWouldReturn` in `route`.
`TestKnownIssueShortLeaseLapsesOnAOneWayConnection` is expected to fail.
