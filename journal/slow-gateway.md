# Leaving a slow gateway

## Problem

In the first run of [the wide load](wide-load.md), one of 16 gateways had half of its CPU time stolen. Its machine's network then carried about 20,000 packets a second of the 38,000 that its
12,500 clients needed. Packets queued for seconds, and TCP repeated up to 12,800 a second. Every write over 1.5 s coincided with such a storm on that one machine, and the longest took 11.5 s. Its clients stayed:
the gateway sent heartbeats, so it had not failed, and only nodes could ask clients to leave. Their late renewals also made every group count as congested, which delayed expiries by 27 s.

## Options, in the order tried

Each row is one run of `wide.yaml` with TLS. Which machines lose CPU time changes from minute to minute, so the rows show mechanisms and not a ranking.

| Design | Gateways | Longest write | What the run showed |
|---|---|---|---|
| None | 16 | 11.5 s | The above. |
| A node's meter of timer lateness and packet loss; move only to a standby connection, so that an overload of all gateways costs no handshake | 16 | 7.3 s | With 20,000 descriptors, only a tenth of the clients had a standby connection. The one storm came at the retire; see below. |
| Also dial, and compare with the median of all gateways, which the nodes pass on | 16 | 7.0 s | Nobody was asked to leave in time. Most retransmissions were spurious (67,500 duplicate acknowledgements on that machine), and the loss rate leaves those out on purpose. |
| Also the shortest round trip of the probes to the nodes | 16 | 5.4 s | Four storms on four machines. Each had had half of its CPU time stolen for seconds before, and once packets queue the request to leave queues too. |
| Also stolen CPU time, with a node's return of 1% a second | 5, planned load | 5.2 s | **A cascade.** One gateway shed all but 71 clients during the start's handshakes, and refused new ones for a minute. Each injected fault did the same to another, until the rest were overloaded. |
| The same signals, with no memory: a gateway takes clients again as soon as it is no slower than most | 32 | 2.0 s | Chosen. Two machines with 55 to 80% stolen were emptied, and the rest stayed within 15% of each other. |

The last row also has twice the gateways on the same 96 cores, which halves each machine's packets. That run does not separate the two changes.

**Wrong guesses.** That packet loss was the signal: it was delay. That a node's slow return would suit gateways: a node's clients have four alternatives that each carry the same load, and they come back at once
when allowed, whereas a gateway's already wait 10 to 30 s before they try again.

## Cost

A client tries its preferred gateway every 10 to 30 s, so a gateway that stays slow gets about 300 handshakes a second from its 6,000 former clients. In the last run the gateways asked for 170,000 moves in all, many while 200,000 clients connected.

## The retire

When the topology dropped the source, each gateway sent each client the end of its idle session at once: 6,000 to 11,000 retransmissions in that second on every gateway, and the 7.3 s above. That frame now goes with
the next message or heartbeat, unless the session has a request in progress. In the next three runs the retire's longest writes were 360, 453 and 792 ms.

## A congested gateway

In [the second series](wide-load-second-series.md#a-degraded-gateway), a gateway with 15 of the 40 Mbit/s that it needed held writes for 3.8 s, where one that lost all its packets held them for 0.9 s.
By the code, the tail is the clients that keep receiving something: each frame restarts their timeouts, each late reply lengthens them, and after the gateway has lost a node they open their next session through it.
The request to move went to 22% of the clients a second, in the same queue.

| Design | Longest writes | Verdict |
|---|---|---|
| A client that has heard `IsSlow` leaves as if asked, after a ping of 300 ms or a lost session, if it has a standby connection (`70d2a400`) | 2.7, 2.5, 5.4 s | Replaced. That path passes over every other slow gateway, with a backoff of 1, 2 and 4 s, and a tenth of the gateways had over half of their CPU time stolen. A client that has just moved has no standby connection either. |
| **The same signs, or a request of 300 ms after the request to move, count as the gateway's failure** | 1.8, 2.2, 2.3 s | Chosen. The search for a failed gateway takes any live one, and dials without a standby connection. |
| The client races a ping against its standby connection, whatever the gateway says | | Not built. A starved client machine would send more, and the gateway's own verdict already compares it with the others. |

In both, a gateway that exceeds its threshold by 400 ms asks all its clients at once. That was not measured apart. The two ran on the same machines, which lost somewhat less CPU time in the second run.

**What remains:** a client acts only once the gateway has found itself slow and a frame has said so, and a lost segment then costs 200 ms or more at each step. While machines are slow, the returns to preferred gateways and the new standby connections cost 1,500 to 3,500 handshakes a second.
Keeping the previous connection as the standby would save most of those.
