# How a client chooses a gateway

## Problem

A gateway adds a second thing that can fail between a client and a node, and the two need different reactions. A node's failure must cause no handshake. A gateway's must not
count against the nodes, or the client falls back to the other cluster. And the last resort, a direct session, must not send a whole site to five voters.

## Design

The router's choice of cluster and node is unchanged. A separate **path**, one gateway or direct, says how new sessions are opened. A change of path resets the nodes' backoff
and replaces each session that is off it, the active one only after its successor has caught up. The first move to gateways, a rebalance, a drain and a failover are that one operation.
Treating each pair of gateway and node as an endpoint was rejected: a majority of failed endpoints would no longer mean a lost quorum.

Each client keeps the gateways in a random order, inserts a new one at a random position, and tries only those before its own. So a new gateway takes its share and no other client moves.

## What the model and the first real runs showed

The longest request in the router's model, over 40 seeds, with one of four gateways faulty:

| Fault | First version | Now |
|---|---|---|
| killed | 30 ms | 30 ms |
| shutting down | no delay | no delay |
| cut off from the nodes | 440 ms | 440 ms |
| paused or unreachable | 910 ms | 910 ms |
| sends heartbeats, receives nothing | 2,110 ms | 920 ms: a suspect session pings its gateway |

The model also found that a gateway which answered just after the client had turned to the nodes was dropped in the same step.

The first version turned to the nodes 400 ms after a failure, and dialed a second gateway after the same time. That assumed a handshake is quick. With
`scenarios/gateway-faults.yaml` at scale 0.02, TLS and everything on 3 cores (stolen CPU under 1%, one run each):

| Version | Direct dials | Longest wait after a kill | After a partition |
|---|---|---|---|
| nodes after 400 ms (a test shared the cores) | 3,866 | 3.4 s | 4.6 s |
| nodes after 1.5 s less the time of detection | 1,569 | 2.9 s | 2.7 s |
| and 1 s for an accepted dial, and none while the process's own handshakes queue | 0 | 1.6 s, 2.0 s (two runs) | 5.3 s, 5.1 s |
| the same without TLS | 0 | 0.8 s | 1.3 s |
| with TLS, and an experimental handshake slot for each client | 2 | 1.5 s | 1.9 s |
| and no handshake limit on the gateways either | 0 | 1.2 s | 1.7 s |

I first suspected the router of the remaining 5 s. A trace of its actions showed one or two dials for each client, and 80 to 400 completed handshakes a second: the generator's 800 clients
share one handshake slot, on saturated cores. Every further dial had lengthened that queue. Two later runs of the third row had 16 and 8 direct dials, and waits of 4.2 and 2.5 s after the partition.
The last two rows confirm the cause; they are not in the product.

## An outage of the nodes

Every gateway is then cut off, and a client cannot tell that from its own gateway's fault. If direct were a mode, every client would be in it when the nodes return. It is
instead a probe of 400 ms, after which the client returns to its gateway and backs off, spread by the node's session count. In the model, with 40,000 sessions
a node and an outage of 30 s, 7 of 100 clients end up direct if the nodes refuse connections, and none if they only lack a leader. Each client dials a gateway four times.
Gateways that asked each other could spare those handshakes; that is not built.

## Cost

One step of the router, which follows each update, took 0.65 µs before this and the acknowledgements were added. It takes 0.93 µs directly and 1.13 µs
through a gateway (`BenchmarkStep`). Under `zorvanne-short.yaml` at scale 0.03, the generator uses 0.20 and 0.22 cores, against 0.23 and 0.24 for v0.2.0.
An idle client during a migration takes 36 KB through a gateway and 50 KB directly, both with the mock servers' share (`BenchmarkIdleClient`).
