# One acknowledgement record for each session

## Problem

Heartbeats show only that a node's messages arrive. Successive fixes had added four reasons to ping: a stall, a renewal's timeout, a short lease's renewal, and an unanswered request or attach.
They had three different timeouts, and a put on a connection that carried nothing to the node still waited 3 to 6 s.

## Design

Whatever the client sends awaits an answer to it or to anything later. After 600 ms without one it pings. Requests leave 1 s after the ping, and watches after 3 s ([now also 1 s](standby-connections.md#two-tests-that-had-been-loosened)).
Anything that the pong may be queued behind restarts those times: a reply, a part of a large message, or events from before the ping.
A put now leaves such a connection within 1.7 s in the simulation, and its known-issue test has become a regression test.

The cost is one ping for a request that takes over 600 ms plus the margin on a serving node. A node whose readers are over 1 s late, while its heartbeats are punctual and it announces nothing, now loses requests to its peers.
Dials in an overload were counted only in the simulation, which has none.

## What stays

| Mechanism | Reason |
|---|---|
| Probe | It reaches the store, also through a gateway, and fetches an idle session's notice. A ping ends in the first read loop. |
| Corroboration | Nothing else tells a slow network on the client's side from one node's pauses, and tests pin both. |
| Rerouting of renewals | It covers a node that answers pings but no renewal. |

So this is one mechanism for pings, not one for all liveness.

## Size

A script counted the time units, such as `time.Second`, in the constant declarations of non-test files under `client`, `kv` and `internal`, without the harness. It misses derived constants and tick counts.
The product had 348 at `23fd7b8`: 37 in `route`, 31 in `consensus` and 16 in `admission`. This change took `route` from 49 to 48; gateways and discovery had added to it meanwhile.
[The input lag](input-lag.md) removed four there, and added one there and two in `socket`. Together the two changes removed 39 lines from the client, net, and the lag added 148 to `socket`.
