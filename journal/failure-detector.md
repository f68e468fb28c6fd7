# The client's failure detector, and slow nodes

## Problem

On separate machines, a source follower was cut off for 40 s at the planned load, with no migration. The other four should have gone from 63,000 to about 80,000 packets/s each.
They went to 110,000 to 140,000, where the network drops packets, and stayed there: the longest write was **32.7 s**. The extra half was the clients' reaction to slow replies: probes, copies of
requests and 200 to 600 dials a second on each node. Six mechanisms tried to tell slow from dead by the latency of requests.

## Design

A request's latency says nothing of a node's health, so it is no longer used. A node that sends heartbeats is alive, and it has what no client has: the aggregate. It announces its own delay.

| Deleted | Replaced by |
|---|---|
| Hedges, a timer for each request, the hedge debt, the recovery hedge | One attempt at a time. The router moves all requests of a session when another is healthier. |
| Latency allowance; two timeouts with increments after false detections | One estimate of message lateness for each session, and the node's `Delay`. |
| AIMD window, call slots, the process's pacer | The node's credit. |
| Dial limiter | Nothing. It was the cause of the lost leases: an urgent dial waited 7 to 14 s behind background ones. 567 to 760 lost in three runs, then none. |

An idle session takes requests only after it has answered since the fault began. That one rule covers what the recovery hedge did: its node may be the paused one that caused the fault.

The estimate's half-life was chosen with the existing test of a growing overload, in which nodes announce nothing: 875 dials for 200 clients at 4 s, 588 at 8 s and 390 at 16 s, where 400 are allowed.
At first the margin applied both before and after a probe, and a dial counted as one round trip. One slow dial then made a failover take 2.0 s.

Tests that pinned the deleted mechanisms were replaced. One bound changed: 200 stalled requests may now all move once, where 5 could be copied. A move leaves no second copy in flight.

## Heartbeats

`packets.md` found that 260,000 packets/s needs an interval of about 1 s, and that a fixed 900 ms took staleness to 1,999 ms. Its unexplained 555 ms equals one of the deleted increments, but I did not confirm that.
The interval now follows the node's sessions, so a small site keeps 600 ms. The serving cluster has **266,000** packets/s, against 320,000.

A reply that takes over 40 ms costs an ACK of its own, and no socket option changes that. With a leader on a machine that had 25% stolen, every node sent 37,000 packets/s instead of 21,000.
Latency is therefore capacity, which is one reason for a slow leader to hand over.

## A slow node

With the new detector alone, one node whose host withheld 55% of its CPU time gave a longest write of **9.5 s** and a longest read of 19.9 s. It was alive, so its clients stayed.

| Option | Outcome |
|---|---|
| Clients try another node when theirs announces a delay | Not built. In an even overload that is 10,000 futile dials a second. |
| Nodes compare delays through Raft's heartbeats, and an outlier asks clients to leave | Kept. With that node at 55 to 60% stolen **and** another cut off in the seed: 1.5 s. |
| The wait for admission counts too | Needed for a node that is short of CPU, whose timers admission keeps on time. But in an even overload the median lags at the start, every node asked its clients to leave, and each client dialed every 1 to 2 s: **throughput fell to 20 requests/s** and 2 leases were lost. |
| No leaving while the median is high; the dial backoff applies | Kept. Under 15 dials a second in the same overload. |
| Stolen time counts too | Kept. A primary's leader at 40 to 55% stolen had punctual timers, never handed over, and made relayed writes take 400 to 860 ms. At 22% stolen, timers were about 1 ms late each. |

## A standby behind a busy primary

In that run the mirror fell 500 ms behind, so the whole standby stopped serving. Its 40,000 clients dialed its other nodes at 6,000 a second each, up to the connection limit, and then fell back to the
slow primary: **11.7 s**. A standby that has contact now serves until it is 1 s behind, and then says that its peers are no better, which saves the 700 to 900 ms that clients used to wait. Its reads wait 300 ms for the mirror,
not 75, before they are forwarded at three times the cost. These two were not measured apart from the leader's handover.

## A failover overloads the weakest node

With the source's leader cut off in the seed, the others got 110,000 packets in the next second. Three absorbed that. The fourth, with 25% stolen, dropped packets for 4 s, and its clients waited **5.9 s**.
Three of my own rules had kept them there, and a fourth had cost a node in the run before:

| Rule | Fault | Change |
|---|---|---|
| The median decayed with a half-life of 4 s | The election had raised it on every node, so nobody was asked to leave. | 0.5 s. |
| A node announced its whole delay | Its clients waited for it although its peers were idle. | It announces what most nodes share. |
| A client's own estimate lasted 16 s | After any burst, the next failover took 1.5 to 1.8 s in the fault matrix. | A punctual message halves it. |
| Stolen time made clients leave | A node that could have carried them stood empty, and the other four had a write p50 of 40 ms. | It only makes a leader hand over. |

## Four nodes near the limit of their network

Three sets of machines ran side by side, each with the source's leader cut off for 40 s in the seed. A node's tunnel took 55 to 80% of its core at the planned load, and was full at 75,000 to 130,000 packets/s,
depending on the machine. Four nodes need 62,000 each. The failover adds about 75,000 to each: the backlog, 2,000 new sessions, and an ACK for every reply that is now late. Set 2 had the weakest machines, and
set 1 two nodes with about 20% stolen. Longest write in seconds, each row adding to the previous one:

| Build | Set 1 | Set 2 | Set 3 |
|---|---|---|---|
| The four changes above | 2.3 | 16.5 | 1.6 |
| Only the one slowest node sheds clients, in proportion to its delay; clients wait twice as long for a shared delay | 1.9 | 27.5 | 4.8 |
| That doubling reverted; a session opens in 12 packets, not 20 (two runs) | 2.5, 2.7 | 9.9, 7.6 | 1.9, 1.7 |
| Read replies wait while the host retransmits | 2.7 | 4.6 | 1.1 |
| A lost SYN is repeated after 200 ms, on the next node; 13 packets | 1.5 | 4.1 | 1.5 |

- **Shedding cascaded.** In the first row set 2 had absorbed the cut. Then one node lost 4% of its packets for a second and sent away half its clients, which filled the other three.
- **TCP does not back off here.** Each connection has one segment in flight, so there is no window to shrink, and linear timeouts repeat 10,000 of them five times a second. Only the node can reduce the total. Reads are 80% of its requests, so they wait.
- **Wrong guess:** that more patient clients would end a collapse. They stayed on the one node that could not recover.
- The 13th packet is the handshake's own ACK. Delaying it made a server accept silent connections out of order.

**Open.** Where four nodes have under about 90,000 packets/s each, the failover cannot fit into 2 s. The return of the node is as hard: catch-up and returning clients gave up to 2.0 s, and 3.5 s with a promote on top.
Not tried: starting the reads' wait when a peer fails instead of at the first retransmission; stopping seeds, catch-up and rebalancing entirely during loss; sending a due renewal with a request. A gateway removes the cause.
