# Batches on a voter

**Problem.** Multiplexing removed a voter's sockets, but each request still had a goroutine, an admission and a wait for the read barrier, and each reply tried to write.
With 40,000 active and 40,000 idle sessions and 50,000 requests/s offered, a node on one core completed 17,000 a second and held up to 77,000 goroutines. Growing their stacks was 19% of its profile.

The machine and the generator are those of [the relay](gateway-relay.md). Each table alternates its builds, and changes one thing.

## Requests that arrive together

The read loop decodes a small request, and adds it to the batch that is waiting for a worker. Nothing waits for a batch to fill.

| Kind | Execution |
|---|---|
| Renewals | One join of the node's renewal round. |
| Linearizable reads of one key, by group | One admission at their summed cost, one linearizable read of the revision, and then monotonic reads from it. Large replies already relied on that equivalence. |
| Writes, ranges, transactions | Alone, as before. A range has no bound on its time, and writes are a sixth of the load. |

A batch returns no errors. Whatever it does not answer takes the ordinary path, so timeouts, forwarding and reply limits exist once. Groups stay apart, because
one group's wait for admission must not hold another's reads. A cancelled call's slot is freed only when its batch ends.

| Offered a second | Figure | Before | With batches |
|---|---|---|---|
| 50,000 | Completed a second | 17,300; 16,700 | 42,700; 28,100 |
| | Goroutines | 68,891; 48,282 | 651; 4,826 |
| | Stolen, s | 0.07; 0.66 | 0.05; 1.05 |
| 20,000 | Cores | 0.83; 0.92, which fell behind | 0.84; 0.89 |
| | Stolen, s | 0.27; 0.20 | 0.93; 0.89 |

Batches grow with the load, so below saturation they gain nothing. A fifth of the saturated profile is allocation, mostly the first touch of fresh pages in these short runs.

## One write a millisecond

We expected the gateway's poller to batch its writes, and paced only the node's. That gained nothing overall, because the gateway's first 256 clients are not polled, and each of their requests was a packet.
Four gateways with 500 connections and 2,000 sessions each, 13,000 requests/s:

| Paced | Packets a second on the node's client port | Of those, with data: in; out |
|---|---|---|
| Neither | 13,900 to 16,700 in eight runs | 7,800 to 8,500; 2,800 to 4,700 |
| The node | 14,100 to 15,000 in three runs | 8,570; 2,661 in one |
| Both | 4,600 to 5,600 in five runs | 2,300 to 2,800; 1,200 to 2,000 |

Up to 1.8 s was stolen in a run. 8,000 direct clients took 45,900 packets for the same requests. A connection now costs at most about 2,000 packets with data a second, plus acknowledgements, whatever its load.
One with up to 256 sessions is not paced, so a lone client of a quiet site waits for no timer.

In the planned load without a migration, at scale 0.15 with TLS, on four saturated cores, the five source nodes had 52,000 packets a second directly and 7,600 through one gateway (one pair).
At scale 0.08 they had 45,500 and 41,500 against 28,700 and 22,900: Raft's rounds, whose rate does not follow the load, are then most of the rest.

### With many gateways

Behind 32 gateways a link had about 700 messages a second each way, so an interval of 1 ms merged almost none. The links made 35,000 of a node's 42,000 packets a second, where its network carries about 50,000.
The interval is now 125 µs for each gateway, and at least 1 ms, so a node starts at most 8,000 writes a second and receives as many. Sites with up to eight gateways are unchanged. [The second series](wide-load-second-series.md) has the result.

## Ticks

A connection's timer ticked a sixth of its sessions every 500 ms, and their updates then preceded the requests in the workers' queue. It now ticks a sixtieth every 50 ms.
With 20,000 active and 10,000 idle sessions and 3,000 requests/s, the write p99 fell from 39, 27 and 29 ms to 10, 16 and 14 ms (up to 0.5 s stolen).

## What remains at 80,000 sessions

| Item | Cost |
|---|---|
| Heap | about 2.5 KiB for each session |
| Opening them all | 0.5 to 1.4 s |
| Periodic progress and notices | 11% of a core |
| The sweep for unresponsive clients | 5 to 7% of a core |

We left the last two: together they are under a fortieth of an eight-core voter.
