# A repeatedly paused node kept its clients until their leases expired

**Found by** model testers of the client library and of recorded histories.

**Symptom.** After pauses of 0.5, 1 and 2 s, puts waited 3.9 s in the next one, and 21 renewed leases of 3 s expired. On a node that
ran for 3 ms in every 800, reads waited 5.8 s.

**Cause.** The client added twice a node's observed lateness to its timeouts, even if no other node was late. After one answered probe
it relied on heartbeats, which such a node still sends in time. The node raised its share of leaving clients once for each sample, and
took few samples.

**Fix.** A client's own estimate counts only up to eight times the lateness of another node, which it learns from probes and dials. It
keeps probing a node that alone is late. A node asks all clients to leave while its pauses exceed its running time by 600 ms, one
pause counting as at most 400 ms, and announces no queueing delay after a pause. The longest waits became 0.2 and 1.4 s. A first
attempt let the other node's lateness decay as fast as the session's own: 200 clients then dialed 1,209 times in an overload, where
1,000 are allowed.

**Cost.** In the router's simulation of an overload that no node announces, 200 clients dial 853 times in a minute instead of 679, or
504 instead of 469 during a migration. With recoveries in between, it is 607 instead of 372.

**Test.** `TestPausesOfOneNodeDoNotProlongItsTimeouts` and `TestRequestLeavesANodeThatRunsOnlyToSendHeartbeats` in
`client/internal/route`; `TestAllClientsLeaveARepeatedlyPausedNode` in `internal/admission`.
