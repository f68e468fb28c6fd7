# Thousands of session opens delay requests (open)

**Found by** [the overload simulation](../overload-simulation.md), in which 3,000 clients that start within 2 s delay commits by 7 s.

On real processes it takes far more. Five v1 nodes shared one core, without TLS, and a client on each node measured puts and gets. No run failed a request or had an election.

| Clients that start at once | Connections accepted | Longest request, ms |
|---|---|---|
| 3,000 | 3,193; 3,142 | 357; 261 |
| 9,000 | 17,103 | 1,790 |
| 16,000 | 42,814; 48,483 | 2,023; 2,581 |

With the measuring client on the cores of the others, as in the script, the longest was 1,270 ms for 16,000 clients, and 2,133, 1,840 and 1,530 ms for 24,000. So the script often passes.

**Cause.** Only TLS handshakes are limited. A node accepts and opens every plaintext session at once, and a client dials again when that takes over 400 ms.

**No fix has been tried.** The candidate is to put opens behind the newest-first limiter of TLS handshakes. That would also slow a failover, whose clients must reconnect within 2 s.

**Test.** The script `session-opens-delay-requests` ([since replaced](../test-suite.md)).
