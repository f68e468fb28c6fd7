# `status` called a distant site blocked

**Found by.** A model tester of the operator's tools.

**Symptom.** With TLS and a round trip of 270 ms, a healthy site had 0 of 5 nodes, and `preflight` failed.

**Cause.** The commands waited one second for a first answer, which takes four round trips.

**Fix.** They wait until a node answers or the kernel reports a failed connection, for up to four of the longest round trips over which a
status stays fresh. The first attempt waited for the first poll's outcome. That passed at 270 ms, but a poll gives up on a connection
attempt after one second, so it only moved the limit to 333 ms.

**Cost.** With a silent node, or one that rejects the handshake, these commands take 2.2 s. Round trips over 500 ms remain unsupported.

**Test.** `TestObserverAwaitsTheHandshakesOfADistantNode` in `internal/orchestrator`.
