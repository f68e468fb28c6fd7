# The wide and heavy loads, faults at peak and three sites, on separate machines

## Questions

One 32-core machine holds three times the planned load on 120 clients, and no more: its generators alone would need 39 cores for 200,000 clients. So only more machines can say:

1. Do 200,000 clients behind gateways migrate with no write over 2 s, and what limits them?
2. Do 10,000,000 keys and 40,000 writes a second, when each node has its own cores, memory and disk?
3. How long does a write wait when a process stops at peak, and the others do not inherit its cores?
4. Do three sites, 30 to 80 ms apart, migrate under one orchestrator?

## Method

`cutover bench --plan`, with mutual TLS unless stated, a clock bound of 40 ms and the clocks set before each run. Nodes had 8 cores and 32 GiB, bridges 4 cores, generators 3, and each process its own AMD EPYC VM.
The scenarios ran without `start_target` and `kill`, so the target was up from the start. Times are in ms.

The machines shape every figure. Their traffic passes through a tunnel on one core, which carries about 50,000 packets a second. A process has 20,000 descriptors. **On average 5 to 18% of a role's CPU time was stolen, and
at any moment some machines lost 50 to 85% for tens of seconds.** From the sixth wide run on, the four machines that had lost the most were left out. The builds differ, since each run led to a change.

## Wide

| Run | Change before it | Gateways | Longest write; read; staleness | Seed, s | A group of 50,000, s | Longest write came from |
|---|---|---|---|---|---|---|
| 1 | | 16 | 11,469; 15,847; 6,267 | 41 | 14.9 | one gateway's machine; a move timed out |
| 2 | Pace of 12,000; [leaving a slow gateway](slow-gateway.md) | 16 | 7,326; 7,717; 4,511 | 39 | 6.2 | the retire; 1,188 before it |
| 3 | Pace of 14,000; the retire's frames wait | 16 | 7,022 (the others not kept) | 55 | 5.5 | one gateway's machine |
| 4 | Round trips count | 16 | 5,412; 6,733; 4,268 | 57 | 5.6 | four gateways' machines in turn |
| 5 | Stolen time counts | 32 | 2,045; 2,522; 2,214 | 63 | 5.7 | one gateway's machine, and a generator's |
| 6 | | 30 | 2,595; 3,025; 2,189 | 58 | 5.9 | one link from a gateway to a node; 1,692 otherwise |
| 7 | A lone slow node is left sooner | 30 | 3,263; 3,342; 3,000 | 57 | 5.6 | the start of the seed, on a gateway's and a generator's machine; 1,409 after the seed |

**No run met 2 s.** Every run kept the invariants, failed no request and lost no lease, over 64 to 98 million records. Behind 30 gateways a node has 22,000 packets a second and 2 busy cores, so the voters are not the limit.

| Run 6 | Source | Target | Gateways | Bridges | Generators |
|---|---|---|---|---|---|
| Cores | 10.2 | 8.8 | 19.0 | 0.5 | 21.9 |
| GiB | 21.0 | 19.4 | 28.7 | 1.8 | 39.6 |

- **Sixteen gateways were too few for these machines**, although they used 14 to 20 of their 96 cores: 12,500 clients took 60% of a tunnel, and left descriptors for few standby connections.
- **The default pace does not fit.** At 4,000 clients a second, 200,000 take 50 s. The scenario now sets 14,000.
- **Run 6's link.** A node with most of its CPU time stolen announced its delay, so a gateway waited 2.3 s on a stalled connection to it. A gateway now waits that long only for a delay that another node shares, as a direct client does.
- **[Fixed later](notices-behind-gateways.md):** 2 to 3 s after a seed begins, writes wait 1,200 to 3,300. Every client is then told of the migration and reports back, which adds a third to the packets of each gateway and generator.

## Heavy

| Scale | Result |
|---|---|
| 5, plaintext | **Failed.** All 40,000 writes and 200,000 reads a second were served, but writes waited up to 3,527, and 2,427 before the seed. The seed had copied 3.6 of 6 GB when its 4 GB of retention ran out, after 113 s. Stopped unchecked. |
| 3 | Longest write 1,401. **The seed timed out** at 200 s, with 1.4 s of lag left. Stopped before its verdict. |
| 3, with the seed [paced anew](longest-write-in-a-seed.md) and 360 s for it | All steps; the seed took 220 s. **Longest write 2,431, read 19,932**, staleness 1,096, p99 514. The invariants held over 176 million records, and no lease was lost. The source took 10.1 cores and 44 GiB, the target 6.1 and 43, the generators 10.0 and 18. |

At scale 5 **the apply goroutine is the limit.** In traces of two nodes it ran 75 and 81% of the time, about 18 µs for each write, and waited another 14 and 21% to be scheduled after a preemption, while two or three cores were idle.
The mean write took 150, and the seed slows down from 250. Its profile is flat: the store 35%, recorded replies 14%, decoding 10%, prefetching 10% and renewals 10%. Nothing was changed there.

## A process stops for 40 s

The planned load, with waits between the steps so that each fault ends before the next. A script sent SIGSTOP 0.5 to 4 s into each phase. Each cell is the longest write from the stop until the return has been absorbed.
The last two runs had two sites each, so a cell covers both faults.

| Clients | Seed | Move | Sync mode | Rollback |
|---|---|---|---|---|
| Through 10 gateways | source leader: 762 | gateway: 649 | target leader: 995 | bridge: 839 |
| Through 8 gateways | bridge, gateway: 1,103 | either leader: 737 at the stop, then **4,848** | gateway, source leader: 1,681 | target leader, source follower: 1,071 |
| Direct | source leader, follower: **4,664** | target follower, both bridges: **5,394** | target leader, bridge: **4,335** | source leader, target follower: **3,135** |

All kept the invariants, failed no request and lost no lease. The 4,848 came 35 s after the stop, while one generator's machine had 70 to 85% of its CPU time stolen and sent its requests up to 1,356 late; no server was slow then.
**Direct clients miss the bound on these machines with or without a fault:** a write waited 2,512 before the first, and the nodes' tunnels reached a full core. Stopping both bridges at once was a mistake of the script.

With five gateways, and the first design for [slow gateways](slow-gateway.md), one gateway's packets were delayed by 400, or 5% of them dropped, or all. The longest writes were 3,671, 3,904 and 5,189. That was not repeated with the final design.

## Three sites

`zorvanne-three-sites.yaml` on 100 other machines: at each site ten nodes of 6 cores, two bridges, eight gateways and twelve generators of 3, and an orchestrator replica. The sites were 30, 55 and 80 apart.

| Run | Longest write, by site | Read; staleness | p99 | Seed, s | Promotes, s | Verdict |
|---|---|---|---|---|---|---|
| 1 | **3,568**; 1,417; 1,366 | 4,783; 3,195 | 191 | 47 | 0.37, 0.32 | The invariants held, and no lease was lost. |
| 2 | **3,790** over all | | | 86 | 0.48, 0.47 | All steps finished. **Not checked:** the machines were released while the checker ran. |

In run 1, the writes over 2 s fell in three seconds in which one generator's machine had 60 to 80% of its CPU time stolen, and sent its requests up to 1,004 late; no node's mean write exceeded 150.
In run 2 several generators' and gateways' machines lost as much in turn. Neither run shows an effect of the distance, since only the orchestrators talk across it.

## What these machines cannot say

Whether the 2 s bound holds at these loads on machines that keep their CPU time. Most waits above it coincided with a machine that had lost over half of it, and for a client's own machine no server can compensate.
That is a correlation, with no control run. The two product faults that it did not explain, the retire's frames and the stalled link, are fixed.
