# A gateway relays frames undecoded

**Problem.** A gateway must carry 20,000 to 50,000 library clients, each with its own request ids, cursors, group and credit, and take their sockets, heartbeats and backlog off the voters.

All runs are on four cores of a shared 32-core AMD EPYC virtual machine, whose disk other work also used. Unless a scenario is named, a small open-loop generator sent
61% reads of one key, 12% puts and 27% renewals to one node of three, in plaintext, for 8 s. Stolen time is the sum over the four cores.

## Relay or service

| Option | |
|---|---|
| Serve a `kv.Service`, whose `Do` and sessions call the node | Reuses the server whole. Each call is decoded and encoded twice, and holds a goroutine. Each session has two more windows. A reply's size is found by repeating the read. |
| **Change the session id, and pass the bytes on** | Chosen. The client encodes for its node, so a gateway needs no upgrade for a new field. It needed its own memory bounds, below. |

We built the first as a 10-line prototype, without the identity, liveness and backlog that it would need. 4,000 clients, 10,000 requests/s, gateway on one core, alternated:

| | Relay | Service |
|---|---|---|
| Gateway CPU for each request, heartbeats included, µs | 39.8; 35.5; 45.8 | 56.8; 43.7; 49.4 |
| Gateway resident memory, MB | 116; 117; 116 | 180; 180; 180 |
| Stolen, s | 0.30; 0.05; 0.84 | 1.35; 0.04; 0.15 |

The gain in CPU is only about a fifth, because system calls dominate both. We had expected a factor of two. What decided was the backlog: a waiting request is a few hundred bytes here, and a goroutine there.

## Roofline

In `wide.yaml` without a migration, at scale 0.06 with TLS, one gateway carried 12,000 clients on 0.59 cores. System calls were 48% of its profile, nearly all of them sends to clients,
which on loopback include the receiver's TCP processing. TLS records were about 9%, and the relay's own code about 15%. So the gateway is within a factor of two of one send for each
reply or heartbeat, and 200,000 clients need an estimated 10 cores. Only fewer heartbeats would change that, and they bound the time in which a client leaves a failed gateway.

A client costs the gateway about 4 KiB of heap without TLS, and no goroutine or timer. The median request took 4.0 to 5.1 ms through a gateway and 2.7 to 3.5 ms directly
(2,000 clients, 3,000 requests/s, three pairs, up to 1.5 s stolen): one more poll, and [paced writes](gateway-batches.md).

## Memory

The gateway must always read a node's connection, so it cannot push back on a reply.

| Option | Why not, or why |
|---|---|
| Drop a reply that finds no room | The client repeats the request, so one that never reads makes the voter produce gigabytes. |
| A byte window for each session | A window admits one message beyond its size, and that can have 512 MiB. Stopping inside a message would hold one of the eight transfers that may interleave. |
| **The node offers a message of over 32 KiB, and the gateway grants it after reserving memory** | Chosen. It costs such a message one round trip. The existing pools, shares and evictions apply on both servers. |

Our first offers had priority. One then overtook the last fragments of the previous update, replaced its grant, and leaked the reservation. Offers now keep their order.

While checking what can drop a message we found an older fault. An eviction dropped a multiplexed session's queued updates, and an update that was already taken from the store
could follow them, with progress past their events. `TestEvictedSessionSendsNoUpdateAfterADroppedOne` showed the gap.

## Backlog

A node's credit never falls below one or two calls of each kind, so 40,000 sessions can put over 100,000 requests on it. The gateway runs the node's own `admission.Scheduler`
for each connection, with half the slots. A client labels the kind in the frame header; a false label only changes its own queue.

At first every call took a slot. A client that asked for 2,000 large replies and read none then held all of its group's slots, and another client's read was shed after 15 s.
Releasing a slot at the offer would not do, because later reads wait in the node before they have a reply. Now only a session's first two calls of each kind take one: the backlog bounds
the sum of the minimum credits, and the credit bounds the rest.

With 32,000 sessions, and 45,000 requests/s offered to three nodes on one core, two runs each (at most 0.2 s stolen). The other column sends the same calls straight on multiplexed connections, two of each kind for each session.

| | Through a gateway | Without its backlog |
|---|---|---|
| Completed a second | 31,500; 34,300 | 33,300; 28,900 |
| Goroutines on the node | 1,089; 620 | 4,383; 5,761 |
| Longest write, ms | 794; 414 | 860; 1,458 |

## Liveness

**Client to gateway.** Heartbeats belong to the connection, not to a session, so the gateway need not decode reports, and an idle session costs nothing.
Periodic progress waits in the gateway for the client's next packet. We did not share progress among sessions: only the node knows each one's backlog, and all periodic work for
40,000 active and 40,000 idle sessions cost it 0.22 cores (one run, 1 s stolen).

**Gateway to node.** A ping every 100 ms, and 350 ms for any answer. With three gateways at scale 0.03, one run each (0.3 and 0.4% stolen), the longest wait in ms was:

| Fault | Through gateways | Direct |
|---|---|---|
| Follower paused; leader paused | 485; 544 | 614; 618 |
| Follower killed; leader killed | 172; 84 | 92; 330 |
| Follower cut off; leader cut off | 559; 502 | 693; 609 |

A missing pong alone also ends the connection, for a path that works in one direction. Under the race detector that ended a healthy one, whose pings waited 1.8 s behind requests.
The node now sends a pong whenever it has been reading frames. Four such test processes on four cores also lost healthy connections after 0.6 to 1.2 s, in three of twelve runs.
The mock nodes were as starved as the gateway, so we could not tell which was late. The gateway now also looks for unread bytes in the socket before it gives up, and those tests use a longer timeout.
A node that really sends nothing for 0.5 s, before it has announced a delay, loses its sessions: sooner than it would lose direct clients.

**A gateway that is cut off** could stop its heartbeats or close its connections. But it cannot tell its own isolation from the cluster's outage, and after an outage every client
would need a TLS handshake just as the cluster recovers. So it keeps them, and says that it is cut off. In `gateway-faults.yaml` at scale 0.02 (one run, 1% stolen) the longest write was
541 ms with a gateway cut off from the nodes, 368 ms with one killed, and 1,082 ms with one cut off from its clients.

## Not solved: a machine with no spare core

A gateway adds a hop, so it helps only if it brings its own cores. The planned load without a migration, at scale 0.2 in plaintext, saturated two cores for the servers and one for the generators.
Two runs with two gateways had longest writes of 14.6 and 15.4 s, and one direct run 5.1 s. None broke an invariant. In the run that we sampled, the queues of the gateway and the node were empty,
and the generators were 3 s late with thousands of unread sockets. We did not find why they fall further behind than with direct sessions: unsaturated, they use the same CPU.

## Writes from the read loop

At the planned load with TLS the gateways took 6.3 cores. System calls were 2.2 of them, and the rest was mostly cache misses along each client's objects, of which the relay's own had about 1.1.
One gateway with 8,000 clients switched between two variants every second, for 20 s, so that both met the same machine. At most 0.1 cores were stolen.

| Variant | Gateway's cores: without; with | Verdict |
|---|---|---|
| A link's read loop writes every message itself | 1.245; 1.137 | A burst would use one processor for each link, and delay its pongs. |
| **It writes 16 in each millisecond, and workers write the rest** | 1.281; 1.193 | Chosen. |
| Links write every 2 ms, not 1 | 1.214; 1.159, and the nodes 2.71; 2.62 | Rejected: it adds 1 ms to every request, also at a site with spare CPU. |

A client behind a healthy gateway now also skips its router's steps, which had been 0.7 of the generators' 8 cores. That was not measured apart.
