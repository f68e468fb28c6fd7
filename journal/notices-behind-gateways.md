# Notices behind gateways

## Problem

In [the wide load](wide-load.md), writes waited 1.2 to 3.3 s just after a seed began. The start of a migration changes every session's notice, and the first seed also the topology.
Within 3 s each of 200,000 clients got a packet of its own, acknowledged it, and answered with a report. It also got the topology twice, from its gateway and from its node. Each later change of the mode repeated the notice and the report.

## Options

| Option | Verdict |
|---|---|
| Spread the notices over a longer time | The same packets, and one more rate to choose. Not built. |
| No idle session behind a gateway, so that the notice is not needed | A client compares the notices of both clusters to recognize a restored one. Not built. Opening them takes 3 packets each over 16 s. |
| **A notice that the client need not act on at once joins the gateway's next frame or heartbeat** | Built. Periodic progress already did. It arrives up to 1 s later, and costs no packet. |
| **No report unless the notice names the other cluster, or has a lower epoch than the client** | Built. The answer only lets a move or a retire stop waiting for a paused client, and a restored cluster learn of a lost epoch. |
| The same for direct clients | A node of v0.2.0 would count them as unresponsive. No such node is behind a gateway. |
| **The topology comes from the gateway alone** | Built. The gateway's contains the nodes' newest record. |

A paused client that is on its assigned cluster now counts as unresponsive after 21.5 s, or 1.5 s after it is told to move.

## Result

One run each on the same machines: 32 gateways of 3 cores and 45 generators of 4. The packets and bytes are the mean of the gateways, and were 36,000 and 5 MB a second before the seed.

| First seconds of the seed | Before (`a34a6fec`) | After |
|---|---|---|
| Packets a second | 47,200; 42,100; 41,000 | 35,800; 36,100; 38,000 |
| MB sent a second | 20.7; 8.7; 6.8 | 7.9; 12.7; 5.5 |
| Longest write, ms | 866 | 269 |

The three changes were not measured apart. The bytes that remain are one topology for each client.

**Wrong guess:** that these packets explained the 3.3 s. On generators of 2 cores the old build had 3,415 ms there, 1,521 of them before the request was sent, and on generators of 4 cores it had 866.
The peak was the product's, but most of the wait came from [client machines without spare CPU](wide-load-second-series.md).
