# The wide load, three sites and stops on separate machines: second series

## Questions

[The first series](wide-load.md) missed 2 s in all three. One machine cannot hold these loads, so only separate ones can say:

1. Which packets make the peak after a seed begins, and do [deferred notices](notices-behind-gateways.md) remove it?
2. Do the waits that remain come from the migration or from the machines? A control run has the same load and no migration.
3. How long does a gateway whose packets are delayed or lost hold its clients?
4. Do the wide load, three sites and stops of 40 s then stay within 2 s?

## Method

As in the first series, with TLS and a clock bound of 40 ms. The target now starts under load, and a script on the source's leader kills it within 30 ms of the second promote, for 10 s.
Every machine sampled its CPU time, packets, disk and metrics once a second. "Stolen" is the share of the time in which a machine had work. Times are in ms.

Several sets of machines were used, and their stolen time differed more than any two builds did. **Each set had 8 to 28% more machines than needed, and those that lost the most CPU time in 12 s of load were left out.**
That picks the better machines, and some of those kept still lost 70% later.

Every run kept its invariants, failed no request and lost no lease, over 76 to 273 million records.

## Wide

Ten nodes of 8 cores, 32 gateways of 3 and two bridges of 3.

| Run | Build | Generators | Stolen: nodes; gateways; generators, % | Longest write; read; staleness | Write p50; p99 | Seed, s | A group of 50,000, s |
|---|---|---|---|---|---|---|---|
| 1 | `a34a6fec` | 60 of 2 cores | 12; 5; 18 | **3,415; 3,565; 3,829** | 64; 406 | 70 | 5.9 |
| 2 | with deferred notices | 45 of 4 cores | 9; 5; 7 | 1,042; 1,164; 739 | 51; 173 | 63 | 5.5 |
| 3 | `98a4a532` | 45 of 4 cores | 20; 12; 24 | **2,338; 2,408**; 1,059 | 28; 176 | 43 | 5.6 |
| Control | the same, on the same machines | | 25; 14; 17 | 703; 994; 590 | 24; 123 | | |
| 4 | the same, on the same machines | | 20; 12; 21 | 1,690; 1,785; 1,404 | 26; 185 | 44 | 6.2 |

Runs 2 and 4 met every limit of the scenario, and so did the control, which ran `bench --control --match-report` with run 3's durations and no kill. In run 1 the script killed two leaders in a row, and leases expired up to 7.1 s late.

- **Run 3 missed 2 s once, and the cause is unknown.** For 2 s in the seed, one gateway's pings to one node went unanswered, and 17 writes and 113 reads waited for it to end that link. Both machines had about 5% stolen and few retransmissions.
  The node's events kept arriving, since no watch was over 638 late, and so did the acknowledgements for them. So the stall may be in the gateway's writer or the node's reader, and not in the network. No profile covers it.
  A link that fails in one direction gets five times the idle timeout, which alone exceeds the bound. The run's longest write was otherwise 1,138.
- **The control shows that these machines alone cause waits of about 1 s,** and most of the typical and the slowest 1%. It did not reach 2 s, so it does not excuse run 3. Run 4's longest write came in the rollback, when a source node had 80% stolen and took 1,200 for a write.
- **A client machine of 2 cores was too small.** The generator took 0.4 cores, but the machine was busy on 1.3, and in nearly every second with a write over 1.1 s a request had been sent 0.4 to 1.5 s late. The old build on the machines of run 2 had 867 through a whole seed.
- **The command that started the target added to run 1's peak,** since it ran on every machine. Later runs sent it only to those that needed it.

### Where the time goes

Run 3.

| | Measured | Limit | How the limit was counted |
|---|---|---|---|
| **Longest write** | **2,338**; 1,138 otherwise | about 20 | A write that meets a handover: 18 hops of 1 ms, which is half the least round trip here, and three fsyncs of 0.7 |
| Typical write; slowest 1% | 28; 176 | 7; in sync mode 13 | 6 hops and one fsync; 12 and two |
| Typical read; slowest 1% | 28; 183 | 6 | 6 hops |
| All steps, without the scripted waits | 111 s | about 31 s | 1.2 GB to five nodes at the 310 MB/s that a bridge reached is 20 s. 600,000 moves of a client are 11 s: each took about 11 packets, and 32 gateways have 18,000 a second spare each. |

| Phase | Who finishes | 50% | 90% | Last | Write: typical; slowest 1%; longest | Why the last were last |
|---|---|---|---|---|---|---|
| Before the seed | | | | | 27; 302; 1,025 | |
| Seed: copy | 5 target nodes | 29.5 s | 30.5 s | 30.5 s | 26; 292; 2,338 for the whole seed | One bridge feeds all, paced to 30 s. |
| Seed: catch-up | 5 target nodes | 36.5 s | 36.5 s | 36.5 s | | One log feeds all. Verification ends at 43.0 s. |
| Move of one group | 50,000 clients | 2.0 s | 3.4 s | 5.6 s | 22; 130; 390 | A fault: the scenario pauses 250 clients. |
| Move of three groups | 150,000 clients | 6.5 s | 12.9 s | 15.6 s | 27; 111; 348 | Pacing, one group after another. |
| Promote | | | | 0.07 s | 38; 123; 144 | Shorter than a sample. |
| Sync mode | | | | | 34; 184; 457 | |
| Rollback | 200,000 clients | 7.9 s | 14.3 s | 16.6 s | 26; 151; 326 | Pacing at 14,000 a second. |
| Second move | 200,000 clients | 9.6 s | 16.3 s | 18.5 s | 24; 143; 1,138 | Pacing. |
| Retire | | | | 5.8 s | 21; 61; 234 | Not sampled by node. |

The marks come from the nodes' metrics, sampled once a second. The last of a move is the end of its step.

The next table gives the share of a machine's cores in percent, up to the 90% mark of each move and over the whole seed. "System calls" are the process's own, which a gateway's profile showed to be mostly sends.
"Network" is the rest of the machine's busy time: the tunnel, the kernel's threads and the sampler. The disk column is the share of the time in which the device was busy.

| Phase | Role | Computing | System calls | Network | Stolen | Idle | Disk | Packets a second |
|---|---|---|---|---|---|---|---|---|
| Seed | source | 22 | 7 | 12 | 13 | 46 | 13 | 22,500 |
| | target | 7 | 6 | 9 | 4 | 74 | 5 | 8,800 |
| | bridges | 7 | 6 | 13 | 5 | 68 | 0 | 4,400 |
| | gateways | 11 | 7 | 37 | 7 | 38 | 0 | 32,500 |
| | generators | 11 | 4 | 22 | 11 | 52 | 0 | 20,000 |
| Moves | source | 20 | 6 | 13 | 9 | 53 | 11 | 22,700 |
| | target | 17 | 6 | 12 | 5 | 59 | 10 | 21,400 |
| | bridges | 8 | 6 | 17 | 8 | 61 | 0 | 8,600 |
| | gateways | 11 | 7 | 40 | 7 | 35 | 0 | 36,300 |
| | generators | 11 | 4 | 23 | 12 | 50 | 0 | 21,700 |
| Sync mode | source | 9 | 4 | 8 | 5 | 74 | 10 | 8,700 |
| | target | 19 | 7 | 12 | 15 | 48 | 15 | 21,800 |
| | gateways | 11 | 7 | 37 | 9 | 37 | 0 | 31,600 |

**The machines mostly wait, and the steps wait for their pace.** A mean write spends 10 to 17 inside its node, and 25 in sync mode, of which an fsync takes 0.5 to 0.9. The rest is two more hops each way and their pacing.
What stands in the way is the packets of gateways and client machines: carrying them takes twice the CPU time of the gateway itself, on one core. A machine that loses two thirds of its time then cannot keep up.

### Packets

| Packets a second, without a migration | Node | Gateway |
|---|---|---|
| A write interval of 1 ms on each link | 40,600 | 36,100 |
| [One of 4 ms](gateway-batches.md#with-many-gateways), on other machines | 19,500; 20,200 | 32,500; 31,700 |

The typical write fell from 48 to 33 and 34, although those machines lost more CPU time, and the pacing adds about 3 by arithmetic. The first row's clients also had idle sessions, which carry nothing.

A client costs 4.7 packets a second, and little of that can go. By arithmetic:

| Class | Messages a second | Packets |
|---|---|---|
| Requests and renewals, with replies and acknowledgements | 0.55 | 1.7 to 2.2, since a reply after 40 ms costs another acknowledgement |
| Events | 0.62 | 1.2 |
| Heartbeats | 0.52 | 1.0 |

| Not built | Reason |
|---|---|
| A heartbeat interval of 1.4 s | It saves a tenth, and a watcher would leave a paused gateway after 1.7 s. |
| A renewal that is sent on receiving a frame, to carry its acknowledgement | It saves one packet, but the reply then no longer replaces a heartbeat, which costs 0.8. |
| A renewal's reply that waits for the heartbeat | The request then needs an acknowledgement of its own. |

## A degraded gateway

The wide load, with each fault on another gateway for 10 to 15 s. Each cell is the longest write while it lasted. [The three designs](slow-gateway.md#a-congested-gateway) ran once each, the last two on the same machines.

| Fault | Before | First design (`70d2a400`) | Final (`ec7020b2`) |
|---|---|---|---|
| Stolen: gateways; generators, % | 5; 7 | 21; 28 | 16; 28 |
| 400 ms of delay | 1,609 | 1,501, and **2,077** in another gateway's storm | 1,209 |
| 5% loss | under 800 | | |
| 25% loss | 1,145 | 1,417 | 1,742 |
| All packets lost | 862 | 1,569 | 1,447 |
| 15 Mbit/s, of the 40 that it needs | **3,816** | **2,740; 2,533** | 1,785; **2,239** |
| 25 Mbit/s | | **5,407** | **2,278** |
| It stops | under 800 | | |
| The source's leader stops | 1,302 | **2,998** | 1,883 |
| Whole run: read; staleness | **3,927; 3,776** | **5,745; 4,040** | **2,471; 3,094** |
| Latest expiry of a lease, s; the scenario allows 6 | **8.5** | **21.3** | **12.5** |

So the 5 s of the first series, for delay and loss, belonged to a design that had already been replaced. **A gateway whose network is full still misses 2 s.**

## Three sites

`zorvanne-three-sites.yaml` at `ec7020b2`. Each site had ten nodes of 6 cores, ten gateways of 3, 13 generators of 4 and an orchestrator replica, and the sites were 30, 55 and 80 apart. One run, with 22% stolen on the nodes, 10% on the gateways and 19% on the generators.

| Longest write, by site | Read; staleness | Write p50; p99 | Seed, s | Promotes, s |
|---|---|---|---|---|
| 226; 758; 525 | 780; 618 | 24; 93 | 38 | 0.4; 0.3 |

That meets 2 s. It misses the target of 250, and the scenario's own limit of 100.

## A process stops for 40 s

The same three sites and load, through two migrations with waits between the steps. In each phase one process of each site got SIGSTOP, 1 to 10 s after the phase began. The second seed lasts only 3 s, so one of its stops came just after it.
A cell is the longest write of all sites in the 3 s after the stop, so it can include a neighbouring fault. No return cost more than 918.

| Stopped | Seed | Move | Sync mode | Rollback |
|---|---|---|---|---|
| Source leader | 1,063 | 918 | 451 | 722 |
| Target leader | **2,154** | 855 | 777 | 710 |
| The bridge in use | 415 | 182 | 244 | 552 |
| Source follower | 718 | 252 | 1,036 | **2,237** |
| Target follower | 133 | 256 | 788 | **2,855** |
| Gateway | 718 | 847 | 1,529 | 699 |

| Site | Its stops | Longest write; read; staleness |
|---|---|---|
| 1 | the source's nodes | 918; 1,053; 731 |
| 2 | the target's nodes | **2,855; 3,227**; 1,841 |
| 3 | bridges and gateways | 1,812; **2,725; 2,376** |

**The run missed 2 s.** Ten of its 12 million writes took longer, all from one generator of site 2. Its machine then had 60 to 78% stolen and repeated 4,700 segments a second. That began within a second of the stop at its site the first time, and 3 s before it the second.
Site 3's longest write came 17 s after a gateway's stop, when another gateway had 80% stolen. Four leases expired up to 7.0 s late. Stolen time was 19 to 28% on the nodes, 7% on the gateways and 18% on the generators.

**An earlier run failed outright,** at `08523550`, with 41 to 45% stolen on the nodes, 20% on the gateways and 30% on the generators. Its sites had longest writes of 2,588, 3,128 and **14,093**, a read of 14,655 and staleness of 10,301.
The script stopped a second leader twice, and never a follower. The stops in the first seed and move cost at most 1,353. Every write over 3.2 s fell in seconds in which one of two generators had 65 to 88% stolen.
Their clients' pings, moves and handshakes then at times doubled those machines' packets. That reaction of a starved client machine is not fixed.

Direct clients were not run again.
