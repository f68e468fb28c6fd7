# The wide load on separate machines: third series

## Questions

One machine cannot hold 200,000 clients, so only separate ones can say:

1. Where do the longest writes of `wide.yaml` wait, at a resolution of 100 ms and for each machine? [The second series](wide-load-second-series.md) sampled once a second, and left a wait of 2.3 s unexplained.
2. Does the load stay within 2 s in three runs, and how far is it from 250 ms, beside `b7bb8a53` on the same machines?
3. Does `heavy.yaml --scale 5` finish when each node has its own machine?

## Method

`cutover bench --plan` with mutual TLS and a clock bound of 40 ms, with the clocks set before each run. Each process had its own virtual machine: ten nodes of 8 cores, 32 gateways and two bridges of 3, and 45 generators of 4.
The three orchestrators shared one of 2. The least round trip was 2 ms, and traffic passes through a tunnel on each machine's own cores. **No machine was left out for its stolen time,** unlike in the second series.

The target started under load, as the scenario says. `--plan` refuses events on processes, so a script killed the source's leader within about 30 ms of the second promote, for 10 s. The retire left the source's processes running.
Every machine sampled its CPU time, packets and disk each 100 ms, and its server's metrics each second. "Stolen" is the share of the time in which a machine had work. Times are in ms.

## A traced run

This build had "Probe a stale notice before dialing", and an overlay that wrote counters for each 100 ms: the longest call by gateway and node, the time inside the node, collections, checkpoints and the clients' actions.
The longest write was **895**, read 1,470 and staleness 680. The typical write was 33, and the slowest 1% 190. It kept every invariant and limit over 78 million records. Stolen were 4% on the source, 14% on the target, 5% on the gateways and 7% on the generators.

| Seconds of load in which over half was stolen from | Count | Their longest write: median; most | Over 250 |
|---|---|---|---|
| a node with clients, or a leader | 34 | 317; 895 | 25 |
| otherwise a gateway | 27 | 226; 513 | 12 |
| otherwise a generator | 79 | 169; 317 | 11 |
| no such machine | 32 | 145; 308 | 4 |

- **A starved follower kept its clients.** One target node had 70% stolen for 30 s. The gateways' longest calls to it took 350 to 1,460, and those to the other four about 100 or less. Its timers were punctual, so for 15 s it asked nobody to leave.
  The 895 came when it also began a collection. A third of its clients then left, and the others still waited up to 528.
- **Gateways at 50 to 60% stolen** held writes for 330 to 513, at the seed's start. They asked only about 400 of their 6,000 clients a second to move, and once 1,800. One at 30 to 40% stays near the threshold for shedding, and was in most other writes over 230.
- **One wait was the product's alone.** A source node with 1% stolen ran a collection and a checkpoint during a move, was busy on 7 of its 8 cores, and held writes for 246. The other 200 or so collections on nodes without much stolen time held none over 120.
- **The seed's start caused no herd.** The clients opened their idle sessions at up to 16,000 a second, and the nodes held no write over 100 meanwhile.

### Leaving a starved node

[Counting all stolen time](failure-detector.md#a-failover-overloads-the-weakest-node) had been tried and undone, because it emptied a node that could have carried its clients. The trace shows where that stops being true:

| Stolen from a target node, outside collections and checkpoints | Under 10% | 10 to 30 | 30 to 50 | 50 to 60 | Over 60 |
|---|---|---|---|---|---|
| Median of the longest write inside it in each 100 ms | 24 | 26 | 32 | 65 | 102 |

So a node now asks clients to leave while more is stolen than it uses, and at least one processor's time. The second condition spares a nearly idle machine. As before, nobody leaves if another node is slow too.
Stolen time cannot be injected, so both designs were judged by replaying the ten nodes' recorded counters through the real `admission.Meter`.

| Design | In the replay |
|---|---|
| The share that a late node uses, which falls by 1% a second ("Move clients off a node that loses most of its CPU time") | Replaced. Another target node had been starved for 15 s of its seed, and would have refused most clients for the whole move that followed. |
| **A share of its own, which falls as fast as it rises** | Chosen. The starved follower asks all its clients within 4 s. The seeded node takes clients again before the move. No other node asks more than 1%. |

The cost is that the other four nodes carry a quarter more meanwhile. That was not measured with direct clients, whose nodes are nearer the limit of their network. `TestClientsLeaveANodeThatLosesMostOfItsCPUTime` fails without the change.

## Six runs

They ran in this order on another set of machines. "New" is `5bca4f70` with an overlay of counters for each 100 ms, which `b7bb8a53` did not have.
**Every run kept its invariants, failed no request and lost no lease,** over 73 to 88 million records.

| Run | Build | Stolen: source; target; gateways; generators, % | Longest write; read; staleness | Write p50; p99 | Seconds with a write over 250 | Seed, s | Limits |
|---|---|---|---|---|---|---|---|
| 1 | new | 19; 25; 10; 16 | 614; 611; 536 | 31; 100 | 24 of 193 | 41 | met |
| 2 | `b7bb8a53` | 9; 16; 10; 17 | 1,864; **2,135**; 1,909 | 33; 111 | 47 of 176 | 44 | **missed**; 15 leases expired up to 6.3 s late |
| 3 | new | 12; 18; 9; 14 | 338; 418; 262 | 27; 82 | 7 of 156 | 35 | met |
| 4 | `b7bb8a53` | 11; 10; 8; 15 | 721; 805; 650 | 29; 87 | 27 of 186 | 50 | met |
| 5 | new | 17; 11; 10; 13 | 1,792; 1,841; 1,928 | 32; 109 | 72 of 186 | 47 | met |
| 6 | `b7bb8a53` | 8; 16; 11; 14 | **2,698; 3,208; 2,146** | 30; 122 | 42 of 182 | 41 | **missed**; 28 leases expired up to 6.5 s late |

**The new build met 2 s three times, once narrowly, and never 250.** Its median is 614 against 1,864. The ranges overlap, and each run's longest write depends on which machine loses its CPU time when, so three runs do not prove a gain.

| Over the load | New | `b7bb8a53` |
|---|---|---|
| Cores: ten nodes; gateways; generators | 15.1 to 15.3; 16.5 to 17.2; 26.3 to 27.5 | 16.3 to 16.6; 17.9 to 18.1; 28.7 to 29.2 |
| Packets a second: a node; a gateway | 16,000 to 17,400; 33,600 to 34,300 | 27,400 to 29,000; 37,500 to 38,000 |
| Peak GiB: ten nodes; gateways | 37 to 39; 31 to 32 | 40 to 41; 29 to 30 |

The rule for starved nodes had its case only in run 1, where two nodes with 45 and 55% stolen had under 60% of their share of the clients for 32 and 49 s. Both took them back. No write of that run exceeded 465 until a gateway's 614.

### Where the time goes

Run 1, the new build's median.

| | Measured | Limit, as [counted before](wide-load-second-series.md#where-the-time-goes) |
|---|---|---|
| **Longest write** | **614** | about 20 |
| Typical write; slowest 1% | 31; 100 | 7; in sync mode 13 |
| Typical read; slowest 1% | 30; 105 | 6 |
| All steps, without the scripted waits and the checker's scan | 103 s | about 31 s |

| Phase | Who finishes | 50% | 90% | Last | Write: typical; slowest 1%; longest | Why the last were last |
|---|---|---|---|---|---|---|
| Before the seed | | | | | 22; 83; 271 | |
| Seed: copy | 5 target nodes | 25.6 s | 25.6 s | 25.6 s | 24; 105; 358 for the whole seed | One paced bridge feeds all. |
| Seed: catch-up | 5 target nodes | 37.6 s | 37.6 s | 37.6 s | | One log feeds all. Verification ends at 40.8 s. |
| Move of one group | 50,000 clients | 1.9 s | 3.5 s | 5.6 s | 29; 130; 219 | A fault: the scenario pauses 250 clients. |
| Move of three groups | 150,000 clients | 7.6 s | 12.2 s | 15.0 s | 26; 109; 465 | Pacing, one group after another. |
| Promote | | | | 0.1 s | 50; 149; 191 | Shorter than a sample. |
| Sync mode | | | | | 42; 92; 300 | |
| Rollback | 200,000 clients | 7.5 s | 13.6 s | 16.5 s | 26; 87; 276 | Pacing at 14,000 a second. |
| Second move | 200,000 clients | 7.6 s | 14.7 s | 16.8 s | 26; 97; 363 | Pacing. |
| Sync mode, with the source's leader killed | | | | | 43; 109; 319 | |
| The checker scans the source | | | | 39 s | longest 614 | |
| Retire | | | | 5.6 s | 26; 69; 138 | Not sampled by node. |

The marks come from the nodes' metrics, sampled once a second. The next table gives the share of a machine's cores in percent, over the whole seed and up to the 90% mark of the move of three groups. The other moves are within a few points, apart from stolen time.
"Network" is the machine's busy time outside the process. The disk column is the share of the time in which the device was busy.

| Phase | Role | Computing | System calls | Network | Stolen | Idle | Disk | Packets a second |
|---|---|---|---|---|---|---|---|---|
| Seed | source | 22 | 7 | 13 | 9 | 49 | 13 | 23,100 |
| | target | 8 | 6 | 10 | 7 | 69 | 6 | 8,700 |
| | bridges | 6 | 5 | 11 | 7 | 72 | 0 | 4,800 |
| | gateways | 11 | 7 | 40 | 7 | 36 | 0 | 32,600 |
| | generators | 11 | 5 | 24 | 8 | 52 | 0 | 20,100 |
| Move | source | 19 | 6 | 13 | 11 | 51 | 15 | 23,300 |
| | target | 19 | 6 | 14 | 11 | 50 | 11 | 21,700 |
| | bridges | 7 | 7 | 17 | 10 | 59 | 0 | 9,300 |
| | gateways | 11 | 7 | 41 | 7 | 34 | 0 | 37,800 |
| | generators | 11 | 5 | 26 | 8 | 50 | 0 | 22,600 |
| Sync mode | source | 8 | 4 | 8 | 8 | 72 | 9 | 8,600 |
| | target | 20 | 6 | 14 | 10 | 51 | 11 | 21,600 |
| | gateways | 10 | 7 | 39 | 7 | 37 | 0 | 32,500 |

A mean write spends 9 to 19 inside its node, and 27 in sync mode, of which an fsync takes about 1. The rest is two hops each way and their pacing.

## What stands in the way

**A gateway whose machine loses over half of its CPU time.** The longest write of five of the six runs came while one gateway had 51 to 65% stolen and repeated 1,000 to 7,000 segments a second, and no node held a write over 170.
Run 3's came in a second in which three generators had 62 to 64% stolen. A gateway's machine needs 1.7 of its 3 cores, two thirds of them for the network, so it cannot lose half.

One of run 5's gateways, with 6,250 clients:

| Second | Stolen, % | Its own slowness | Clients asked to move | Segments repeated | Packets |
|---|---|---|---|---|---|
| 1 | 32 | 67 | 0 | 31 | 34,000 |
| 2 | 60 | 205 | 36 | 614 | 32,000 |
| 3 | 66 | 225 | 1,048 | 5,722 | 36,000 |
| 4 | 51 | 1,006 | 5,163 | 11,896 | 77,000 |
| 5 | 73 | 266 | 2 | 1,138 | 32,000 |

It asks a sixth of its clients a second while its queue grows past TCP's timeout of 200, and the rest only once the repeated segments have filled its network. That cost 1,351.

| Not tried, since the code was frozen | Expected effect |
|---|---|
| A starved gateway asks all its clients at once, as a very slow one does | They would leave one or two seconds earlier, before the segments are repeated. Several gateways were starved at a time, so it risks [the cascade](slow-gateway.md). |
| Clients wait longer before they try a slow preferred gateway again | An emptied, starved gateway still accepted 430 connections a second. |

Neither would reach 250 here. In seconds in which no machine lost over half of its CPU time, the new build's longest write had a median of 103 to 119, and reached 358. A client's own machine cannot be avoided either.
Whether 250 holds on machines that keep their CPU time remains unknown.

The second series' stall of one link, with little stolen time, did not recur in the traced run.

## Heavy at scale 5

One run of the new build with TLS, on the same ten nodes and 12 of the generators, without gateways. Stolen were 3% on the source, 13% on the target and 16% on the generators. `b7bb8a53` was not run.

**All steps finished, for the first time at this scale, but a write waited 5,064.** The invariants held over 271 million records, no request failed and no lease was lost. The longest read was 1,050 and staleness 378.
The seed took 178 s of its 200. The source peaked at 67 GiB and the target at 76.

| Phase | Write: typical; slowest 1%; longest |
|---|---|
| Before the seed | 34; 314; 588 |
| Seed | 30; 287; 698 |
| Moves | 21 to 25; 94 to 150; 254 |
| **First sync mode** | **245; 3,346; 5,064** |
| Rollback | 30; 746; 1,865 |
| Second sync mode | 78; 355; 526 |
| Retire | 40; 101; 145 |

All 31,561 writes over 2 s began in the first sync mode, in which **only three of the five target nodes served:**

1. Two nodes received the image about 8 s behind the others. By their metrics they had all its 5.6 GB some seconds before the seed was completed, but did not have it ready on disk. One's log shows the result, and the other behaved alike.
2. So it fetched a peer's checkpoint, which took 59 s, and 17 s more to load. It then had over 6 million revisions to apply, and served 110 s after the completion.
3. The seed's step, both moves and the promote went ahead meanwhile. The three nodes carried all 200 clients, on about 5 of their 8 cores and 62 to 84% of the tunnel's one core.
   They held a write for at most 341, and requests waited 35 to 144 for admission. So the rest was probably spent waiting for credit in the clients; that was not traced.

In the second sync mode all five served, although three still had most clients, and the longest write was 526. The two differ in other ways too, such as the other two nodes' catching up, so the cause is an inference from one run.
**Not fixed:** a node that is seconds from finishing its copy should keep it, and a move or promote could wait for standby nodes that are catching up. The 250 was missed even before the seed.
