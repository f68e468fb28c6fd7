# The onset of an overload

## Problem

At twice the servers' capacity, the longest write [varied from 1.1 to 7.5 s](write-overdraft.md), and a regression was suspected. In the slow runs goodput fell to nearly nothing at the onset.

## Cause

No commit was bisected: one core's speed varied twofold within minutes here, which alone spans that range. A log of each node's queue showed a mechanism that all those builds have.
The goroutine that refills the tokens yielded up to 16 times while the run queue was long, and it also runs the sweeps. When input, probes and dials made one pass take 100 to 400 ms, a node
gave out no token and measured no queueing delay for 1.5 to 6 s. So it answered nothing and announced no delay, and its clients dialed other nodes, which kept their run queues long. At full size one node lost 5,000 of its 8,000 sessions.

## Changes

| Change | Its own effect |
|---|---|
| The refill waits for at most 4 yields, and for none after 8 ms | Four refills beside 20 busy goroutines take at most 8 passes instead of 64. Side by side, the longest write fell from 3.9 to 2.4 s, with 6.6% stolen. |
| A group's writes may be 512 ahead of the other groups' reads | A [batch](batches-of-direct-clients.md) takes a whole refill, so a write had waited for one for each other group. Its wait in the queue fell from 100 to 700 ms to mostly 0. Side by side: 3.5 against 2.5 s. |

With the batches too, side by side at scale 0.1, five source nodes on one core, and 29,000 reads and 2,200 writes a second for 12 s:

| | Before | After |
|---|---|---|
| Reads a second in the first three seconds; later | 0 to 100; 3,000 to 7,000 | 6,000 to 11,000; 12,000 to 25,000 |
| Longest write, s | 9.5 | 2.1 |

## Runs

At `656fa382`. All servers shared one core and the generators had three. The load is that of `overload.yaml` with two fifths of its writes, and one burst of 10 s. Under 0.25% was stolen, and no run had an election.
The runs end with `start_target` on the same core, whose waits are left out.

| Clients; scale | Reads offered a second | Completed in the burst, from its second second | Longest write, s | Lost leases |
|---|---|---|---|---|
| Library; 0.1 | 37,000 | 13,500 to 33,000; 12,000 to 19,500; 15,500 to 41,000 | 2.3; 2.4; 3.3 | 0 |
| Library, two gateways; 0.05 | 29,000 | 14,000 to 31,000; 10,000 to 31,000; 10,000 to 20,000 | **4.7; 7.5; 12.7** | 0 |
| Stock; 0.03 | 4,900 | 2,400 to 5,300; all; 3,000 to 6,000 | 3.0; 0.5; 1.6 | 0 |
| Stock, two gateways; 0.02 | 4,900 | **400 to 2,300; 200 to 800; 100 to 1,000** | 2.0; 3.3; 2.9 | 0; **31; 44** |

Two runs of the first row reached the generator's limit of outstanding requests. Its writes were under 0.7 s from 2 s after the burst, and normal after 5 to 6 s, when the reads' backlog had drained.
The clients of the second row dialed nodes directly once `start_target` had saturated the core again. The leases of the last row were lost after that step too, with a backlog left; whether they would be without it is not known.

`overload.yaml` itself ran once at scale 0.1, with the servers on three cores and 0.6% stolen. Its bursts had longest writes of 1.0, **6.9** and 0.9 s, with no election and no lost lease. In the second, half of the writes are relayed.

## Left

- **A gateway that is the bottleneck does not put writes first.** The nodes' queues are empty, so they keep raising the credit for reads, and the backlog waits in the gateway's sockets in order of arrival.
  A dump had 570 to 740 readers waiting for the links' mutexes, which each reply needs too. Passing 16 or 200 of a session's calls through the gateway's queue instead of 2 was worse: 12 and 15 s against 5.3. That was not explained.
- **Stock clients have no credit but their streams.** At three times a gateway's capacity, reading their requests takes all of its CPU time, and few are answered; the build before these changes did the same.
  On a node, once the streams are used up, a write waits in its client behind the reads.
