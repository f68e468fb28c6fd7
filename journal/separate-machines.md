# The full load on separate machines

Four series of runs, with every server on its own virtual machine. Each configuration ran once unless stated. No run of the first three met the latency limits.
The VMs' traffic passes through a tunnel process that never exceeds one core, and the full load takes 0.7 to 0.9 of that on a node.
Most figures therefore measure that tunnel, and how the product behaves when its network is full.

## Fourth series: with flow control, at `393ac36`

Three sets of 36 machines ran side by side, each in the second series' layout with 20 generators. Every cell gives sets 1, 2 and 3. Each run starts the target under load. Before each run the generators measured
their clock against `bench`, which allowed a bound of 40 ms; an earlier TLS run had failed the order rules after a drift of 168 ms. Some node had 6 to 11% of its CPU time stolen in the runs that I checked.

| Run | Longest write, ms | p99, ms | p50 before the seed; in sync mode, ms | Seed, s | Leader changes |
|---|---|---|---|---|---|
| `zorvanne-short` without its `kill` | 261, 286, 1,372 | 115, 81, 637 | 53, 34, 22; 52, 40, 210 | 54, 51, 72 | 0, 1, 1 |
| The same with TLS | 284, 313, 368 | 98, 75, 108 | 42, 26, 38; 55, 39, 64 | 53, 65, 52 | 0, 0, 2 |
| A target follower cut off for 40 s in sync mode | 952, 693, **2,510** | 110, 99, 132 | 30, 27, 37; 49, 50, 50 | 52, 69, 56 | 0, 1, 1 |

| The leader cut off for 40 s | Longest write, s |
|---|---|
| The source's, in the seed | 1.5, **4.1**, 1.5 |
| The target's, just after the move: at the cut | 1.2, 1.8, 1.3 |
| The same runs: a promote while the returned node catches up | **3.5, 2.7, 3.3** |

Every checked run kept the invariants and lost no lease. The check of set 2 in the last two rows did not finish. The source's five nodes had 245,000 to 260,000 packets/s in the first two rows, and 267,000 to 269,000 in the third.

- **The follower's cut** cost 19.5 s in the third series. Reads wait longer than writes, as [designed](failure-detector.md#four-nodes-near-the-limit-of-their-network): 1,704, 1,585 and 3,698 ms.
- **A bridge** was cut off for 40 s later in the same runs, and no write waited over 260 ms. I did not confirm that it was the bridge that mirrored. An earlier build of this series waited 0.6 s for a bridge, 1.5 s for a follower
  in the seed, 1.6 s for the target's leader in a move and 4.95 s for a leader in sync mode, one run each.
- **Not traced:** the leader changes in runs without a fault, which may be handovers from machines with stolen time; and set 3's slow sync mode without TLS, in which no packet was lost and the target had 10% stolen.
- **The promote's gap** was 18 to 45 ms, and 178 ms in that slow run.
- **Not run three times:** a follower in the seed or a move, a leader in a move or sync mode, and the mirroring bridge in any phase.

## Third series: after the identity rules, the catch-up from the log and fewer packets

One set in the second series' layout, with round trips of at least 3 ms, in the order of the table. `short` is `zorvanne-short.yaml` without its `kill` and `start_target`.
Segments are TCP segments a second, in and out, on the five source nodes during the seed. They include the tunnel's own, so only their ratios mean anything.

| Build | Run | Longest write, ms | p99, ms | Seed, s | Segments | Most stolen on a source node |
|---|---|---|---|---|---|---|
| identity rules only | short | 6,452 | 446 | **over 180** | 996,000 | 5.4% |
| with catch-up, fewer packets and a 900 ms heartbeat | short | 4,824 | 336 | 116 | 846,000 | 7.4% |
| v0.1.0 | short | 4,608 | 106 | 98 | 958,000 | 6.1% |
| as the second row | short | 287 | 88 | 100 | 854,000 | 6.0% |
| v0.1.0; stopped before its check | short | 4,698 | | | 982,000 | 9.1% |
| as the second row | short | 556 | 81 | 78 | 900,000 | 5.9% |
| v0.1.0 | short | 2,566 | 239 | | 1,003,000 | 4.6% |
| as shipped, with a 600 ms heartbeat | follower cut off | 1,202 before the fault; 19,516 | 3,228 | 104 | | |
| v0.1.0 | follower cut off | 3,704 before the fault; 12,793 | 2,920 | 116 | | |

- **One slow node makes the tail.** In the long stalls one source node retransmitted up to 8,000 segments a second, and the others almost none. Its clients stay on it.
- **The cut.** v0.1.0 waited at most 0.65 s for most of the cut, and collapsed when the node fetched a checkpoint. The current build fetched none, and was normal within seconds of the return,
  but collapsed during the cut, with 1,300 to 2,300 retransmissions a second on all four remaining nodes. Its leader then had 8.8% stolen, against 1.3% for v0.1.0. One run each cannot tell
  that from a regression. **Repeat this pair first.** Four nodes are at the tunnels' limit with this load, so the row needs flow control or fewer packets either way.
- **A check for a regression on one machine.** A source follower cut off for 22 s in the seed, at scale 0.1 on 5 cores, alternately on four VMs. Longest wait in the fault window, in seconds: without the catch-up and packet changes
  0.6, 0.6, 0.8, 3.3, 5.0, 7.3, 8.1, 10.0; with them 0.7, 1.0, 1.4, 1.7, 5.1, 5.4, 16.1, 17.8. The medians are alike and the worst is higher. On 3 cores both collapse, and the earlier build lost 45 leases.
- **Clocks.** The second run failed the order rules at a bound of 60 ms. Every listed violation was of one generator, and the same history passes at 120 ms. Later runs used 150 ms. The last run failed them too, after a generator's
  machine was replaced; that was not traced, and is probably its clock. A further run of the shipped build was void, because a generator's machine was lost.

## Second series: commit `0c5e01c`

This build has the changes of [overload.md](overload.md). An overload now ends once the load fits again, and TLS no longer collapses.
Migrations at full load still stall for up to 21 s, and three of five did not finish. Nothing in the product was changed for this series.

### Layout

Three sets of AMD EPYC VMs on shared hosts, used first side by side and then as three sites. The first series' notes on tunnels, steal and descriptors apply.

| Machines in one set | Cores, memory | Process |
|---|---|---|
| 5 + 5 | 8, 32 GiB | one source or target node |
| 2 | 4, 16 GiB | one bridge |
| 3 | 1, 4 GiB | one orchestrator; with three sites, one of each set |
| 20 | 3, 12 GiB | one generator, with 2,000 clients at scale 1 |
| 1 | 4 or 8, 16 or 32 GiB | `cutover bench --plan plan.yaml --generators 20 --listen 0.0.0.0:7400 --clock-error 10ms` |

The three sites were 30, 55 and 80 ms apart, and the orchestrators' leader was in the first: 30 and 80 ms from the others. The machine of `bench` had no delay to any site.
`bench` assigns plaintext generators to sites in the order of their connections, so the 60 generators connected 0.2 s apart, one site after another.

### Migrations

One site runs `zorvanne-short.yaml` without its `kill`; three run `zorvanne-three-sites.yaml`. Times are in milliseconds, and the p99 is the worst group's.

| | A: set 1 | B: set 2 | C: set 3 | D: set 2, TLS | E: three sites | F: three sites, scale 0.75 |
|---|---|---|---|---|---|---|
| Steps | **seed timed out** | all | **retire refused** | all | **one promote timed out** | all |
| Invariants | passed | passed with a 40 ms [clock bound](#a-wrong-clock-bound) | **not checked** | passed | passed | passed |
| Write p50, p99 | 35, 90 | 39, 673 | | 48, 204 | 48, 1,932 | 30, 124 |
| Longest write | 360 | 10,299 | 20,997 | 9,173 | 13,707 | 361 |
| Longest read | 591 | 13,970 | | 10,652 | 15,092 | 368 |
| Write p99 before the seed | 113 | 86 | | 112 | 92 | 51 |
| Promote write gap | | 43 | | 61 | 46 | 66 |
| First seed, s | over 180 | 164 | 107 | 150 | 169 | 66 |
| Lost leases; failed requests | 0; 0 | 0; 0 | | 0; 0 | 0; 0 | 0; 0 |
| Writes a second | 8,143 | 8,142 | | 8,143 | 24,426 | 18,358 |
| Records checked, millions | 32.3 | 45.7 | | 43.3 | 103.8 | 65.5 |

- **A.** Four target nodes held the image after about 55 s. The fifth copied at 9 MB/s and took 127 s, and a seed waits for a node that makes progress.
  By the bridge's rotation, it read from the source node with the busiest tunnel. The backlog then shrank by about 1.6 s a second, and the step's 180 s ended first.
- **B and D.** Both longest writes came around the retire, and both began on the same target machine: its tunnel reached one core, with 0.7 to 1.2 cores of steal and
  7,000 to 11,000 retransmissions a second. Clients then dialled the other nodes, whose tunnels filled too. In B this began before the retire, so the step is not its cause.
  Before that, D's longest write was 713 ms. B also had 4.0 s in the seed and 1.9 s in sync mode.
- **C.** The target's tunnels filled in sync mode, after both promotes. Each time the source confirmed nothing for over 1 s, and the orchestrator forced a rollback.
  The first cost a second seed of 116 s. After the second the retire was rightly refused. The machines were released by mistake while `bench` collected the history,
  so the figures are from its progress lines, and **no checker judged these two forced rollbacks**.
- **E.** Sites 2 and 3 promoted in 0.4 s. Site 1's target had full tunnels, so its source refused the promote for 3 s, and the orchestrator cancelled it.
  The next attempt succeeded 12 s after the order, past the step's 10 s. By site, the longest writes were 13.7, 13.3 and 2.9 s; the first came in the seed's catch-up.
- **F.** No tunnel exceeded 0.89 cores over 10 s, and nothing stalled. A promote of all three sites took 0.33 and 0.36 s, against 0.13 s with a local orchestrator.
  The site at 80 ms had the lowest p99 (78 ms, against 113 and 123), so the machines matter more than the distance.

No cluster changed its leader in the five checked migrations. A node's machine used at most 5.6 cores, 6.8 GiB of memory and 3.6 GiB of disk. E's history was 2.8 GiB, and took about 80 s to collect.

**Wrong guess:** that more generator machines would help. In three runs sampled, their tunnels stayed at or below 0.65 cores; the nodes' are the limit.

### More than the planned load

All on the source, before any move.

| Load | Result |
|---|---|
| Rates × 1.25 for 15 s | Write p99 of 102 ms, longest 275 ms. |
| Then × 1.5 for 15 s, × 1 for 20 s, × 2 for 10 s | All five tunnels full within seconds, at 8,000 to 11,500 completed writes a second. Longest write 36.5 s. Normal 36 s after the last burst. |
| Then × 5 for 3 s | Longest write 29.9 s. Normal 38 s later. The whole run **lost 7,148 leases**, failed no request, and broke no other invariant with a 40 ms clock bound. |
| Rates × 2 for 190 s, with a seed | Waits grew by about a second each second. **17,282 leases lost**; 1.2 million writes and 7.3 million reads failed; the source went from term 1 to term 6. A node's machine reached 22.7 GiB, against 5.3 at the planned load. |
| Scale 2 | Keys, 80,000 clients and 120,000 leases were established. Opening 800,000 watches filled the tunnels; clients redialled, four nodes reached their connection limit, and live leases fell to 99,000. Interrupted after 110 s of that, unchecked. |
| Scale 5 | 10 million keys were loaded (10 GiB and 5.1 GiB of disk a node). Every node then stopped at its session limit, about 92,000 of 200,000 clients in all. The 142,319 leases of those clients stayed alive. Interrupted, unchecked. |

- **The tunnels break first**, between 1.25 and 1.5 times the rates, while a node's machine has about 3 of 8 cores idle. These machines cannot show a node's own limit.
- At scale 5, heartbeats and renewals alone, for 18,500 sessions, took 0.7 to 0.8 of a tunnel's core.
- Nothing sheds load, so a lasting overload costs memory and leases. A renewal shares its connection, and the full tunnel, with every other request.
- The run at twice the rates also reported 19,735 `missed_event`. A checker without the check at a watch's end reported none: those watches were still behind when the drain
  ended, and none skipped an event.

### Power loss of the whole source

Scale 0.25. All five machines were cut off at one instant, powered off, and restarted about 4 s after the cut: once as the primary, and once in sync mode, before a rollback.
The run kept every invariant over 5.9 million records, failed no request and lost no lease.

| | This run | An earlier one, with a wrong clock bound |
|---|---|---|
| Longest write: as the primary; in sync mode | 12,040; 939 ms | 8,343; 929 ms |
| Longest delay of a lease's expiry | 12.8 s | 12.3 s |

### A wrong clock bound

The clocks were set once, and drifted up to 44 ppm apart: 28 ms after ten minutes. Three runs that started six or more minutes later, with `--clock-error 10ms`,
reported `stale_read`, `write_order` and `fencing_token`: B, the bursts, and the first power loss. With 40 ms, which is above the spread measured after they ended,
the first two histories have none of these. The third had already been deleted, so its cause is inferred, and that run was repeated.

The clocks' rates were then corrected, and they stayed within 1 ms. E, F and the second power loss ran that way; A, D and the run at twice the rates started just after the clocks were set.

### Defects found

Past 4,096 samples, a node merged all further changes into its last one, so the reported lag of run A rose from 79 to 94 s and then fell to 48 s. It now thins
the samples evenly. A node at its session limit logged nothing, and now warns once a second. A seed now
[leaves a slow source node](mirror-throughput.md#a-slow-seed-source).

## First series: commit `a7effb1`

Five runs. The control, which migrates nothing, missed the latency limits too. Both plaintext migrations at full size kept every invariant. The run with
mutual TLS and the run at twice the size collapsed under a storm of reconnections, and lost leases.

### Method

| Machines in one set | Cores, memory | Process |
|---|---|---|
| 5 + 5 | 8, 32 GiB | one source (v1) or target (v2) node, with an 8 GiB data volume |
| 2 | 8, 32 GiB | one bridge |
| 3 | 2, 8 GiB | one orchestrator |
| 10 (18 at scale 2) | 8, 32 GiB | two generators of 4 threads |
| 1 | 8, 32 GiB | `cutover bench` |

The processors are AMD EPYC, on shared hosts; their speed can differ by a factor of two between machines. Two sets ran at the same
time: runs 1, 4 and the control on one, and runs 2 and 3 on the other. Servers had default settings and new data directories for each run.

```
cutover bench --scenario FILE --plan plan.yaml --generators 20 --listen 0.0.0.0:7400 --clock-error 3ms --report report.json
```

`--plan` refuses events on processes, so the copy of `zorvanne-short.yaml` lacks its `kill`. `etcd-clients.yaml` is unchanged; its
plan has a gateway on each bridge, and its source nodes have `--etcd-endpoints`. The control is run 1 with `--control --match-report`.

These properties of the machines affect every figure:

- **Traffic goes through tunnels that use the machines' own cores.** The tunnel process never exceeded one core, and the full load alone took
  0.6 to 0.97 of that on a source node. The round trip was 1 to 2 ms when idle. Under load, a sample of the source leader's TCP connections had 5 to 23 ms.
- The hosts took up to 37% of a machine's processor time (steal, over 2 s). An fsync takes under 1 ms.
- The hard descriptor limit is 20,000 and could not be raised, so a node admits 18,464 sessions. There are 16,384 ephemeral ports.
- The generators' clocks were set to within about 2 ms before each run, but drifted up to 14 ms apart in seven minutes. The bound of
  3 ms was therefore too strict late in a run. That caused no ordering violation.

### Results

Times are in milliseconds. Latencies cover all groups and the whole load.

| | 1: `zorvanne-short` | 2: `etcd-clients` | 3: run 1 with TLS | Control of run 1 |
|---|---|---|---|---|
| Invariants | passed | passed | **failed** | passed |
| Limits | failed | failed | failed | failed |
| Write p50, p99 | 35, 101 | 29, 87 | 37, 64,815 | 29, 71 |
| Longest write | 1,347 | 606 | 99,566; 5 never completed | 1,407 |
| Longest read | 1,589 | 645 | about 100,000; 36 never completed | 1,972 |
| Longest staleness | 1,884 | 731 | 92,948 | 1,707 |
| Promote write gap | 49 | 27 | not reached | |
| Lost leases | 0 | 0 | 12,655 | 0 |
| Failed writes, reads | 0, 0 | 0, 0 | 5, 36 | 0, 0 |
| Compacted watches | 0 | 0 | 0 | 0 |
| Leader changes during the load | 0 | 0 | 0 reported; the target ended at term 6 | 0 |
| Generator lateness p99, maximum | 1.6, 17 | 2.6, 33 | 692, 4,260 | 1.6, 17 |
| Writes a second | 8,149 | 8,159 | 7,983 | 8,149 |
| Records checked | 40.1 million | 41.4 million | 33.8 million | 37.4 million |

Run 4, at scale 2, never started its load and has no such figures.

| Step | Run 1: seconds | p99 | longest write | Control: p99 | longest write | Run 2: seconds | p99 | longest write |
|---|---|---|---|---|---|---|---|---|
| wait | 10 | 61 | 118 | 74 | 122 | 10 | 66 | 164 |
| seed | 136.7 | 80 | 1,099 | 63 | 182 | 138.7 | 77 | 606 |
| cutover of one group | 4.6 | 68 | 260 | 50 | 101 | 8.5 | 91 | 212 |
| cutover all | 8.0 | 54 | 109 | 54 | 101 | 10.3 | 63 | 256 |
| promote | 0.14 | 94 | 107 | 42 | 46 | 0.13 | 100 | 126 |
| wait (sync mode) | 20 | 306 | 401 | 56 | 121 | 10 | 93 | 179 |
| rollback all | 11.0 | 113 | 374 | 68 | 117 | 10.6 | 66 | 108 |
| seed (verifies only) | 1.2 | 61 | 85 | 89 | 128 | 1.1 | 53 | 72 |
| cutover all | 11.2 | 66 | 169 | 387 | 1,407 | 17.9 | 69 | 235 |
| promote | 0.13 | 132 | 138 | 1,237 | 1,407 | 0.14 | 201 | 235 |
| wait (sync mode) | 10 | 124 | 389 | 417 | 1,407 | 10 | 103 | 289 |
| retire | 3.7 | 680 | 1,347 | 140 | 653 | 4.2 | 71 | 104 |
| wait | 10 | 279 | 1,347 | 64 | 148 | 15 | 109 | 422 |

### Runs 1 and 2, and the control

- The control exceeds the limits of 25 ms (p99) and 100 ms (maximum) before any step, so these machines cannot show whether a migration meets them.
  Against the control, the migration added 6 ms to the median write and 29 ms to the p99. Sync mode raised the median to about 50 ms.
- The control's 1.4 s write coincided with 36% steal on one source node. Run 1's 1.3 s write, at the end of the retire, coincided with one target
  node's tunnel at 0.97 cores, and two peers timed out on that node. The same happened at the end of the first wait in sync mode. The 1.1 s write
  in the seed is unexplained.
- The 2,000 stock etcd clients had a p99 of 87 ms and a longest write of 467 ms; the library's groups had 85 to 86 ms and up to 606 ms.
- **The seed used 137 s of its 180 s timeout**: about 80 s to copy 1.1 GB, and 55 s for the backlog. The bridge pauses after each chunk for as
  long as the primary's write latency exceeds 20 ms (`internal/bridge/throttle.go`). Here it always does, even without a seed, so the copy ran
  at 13 to 14 MB/s, which is the throttle's floor.
- Peak use on a node's machine, tunnels included, was 6.2 cores, 5.6 GiB of memory and 3.0 GiB of disk.

### Run 3: mutual TLS

The first wait had a p99 of 59 ms and a longest write of 109 ms. For 155 s the run resembled run 1, with a longest write of 230 ms. The seed's
backlog was then down to 18 s. No fault was injected.

1. The source leader's machine rose from 4.9 to 6.7 busy cores. The cause was not identified.
2. Within 4 s, the tunnel of every source node was saturated, and Raft connections timed out.
3. Clients dialled other nodes, and TLS handshakes timed out. Each of two sampled generator machines, with 4,000 clients, opened about 340,000
   connections. The target's nodes, which had no assigned client, accepted about 130,000 each and reached 7 cores. The bridges reached
   7.8 cores and 6 to 7 GiB, against 0.2 GiB in run 1. That fits clients falling back to the standby, whose requests the bridges relay.
4. Completed writes fell from 8,000 to between 2,000 and 5,000 a second, and the seed timed out at 180 s. The last requests completed about 70 s
   after the arrivals had stopped.

The tunnel sets the capacity, but the product does not recover once it is exceeded: reconnections and retries keep the overload going. One run
cannot show whether TLS is necessary for this; the plaintext runs recovered from stalls of 1.4 s on a single node.

The checker reported three invariants:

| Rule | Count | Finding |
|---|---|---|
| `lost_lease` | 12,655 | Real. Renewals did not complete within the TTL. |
| `scan_result` | 1 | Caused by `bench`. `Shard.stopLoad` waits at most 30 s for outstanding requests, and `finishHistory` then took revision 1,523,596 as final while writes were still in flight. The write that the scan lacks committed later, at 1,547,765. |
| `missed_event` | 92,764 | 71,776 are events after that revision: the watches were drained to it, but the checker expects the load's last write. The other 20,988 are watches that were still behind when the 30 s drain ended. |

The split comes from checking the same history with two temporary changes to `verifyWatchEnd`: one expects events only up to the drained revision,
and one omits the check at a watch's end. The second reports no missed event, so no watch skipped an event and then delivered a later one.
The final scan of the target also timed out, and 101 leases outlived their TTL by more than 32 s. After the run, `cutover verify` found
all 1,918,432 keys identical on both clusters. Nothing indicates a lost acknowledged write, but no final scan covered the last 24,000 revisions of the load.

### Run 4: scale 2

With 36 generators, 4,000,000 keys were preloaded in 55 s, and 80,000 clients connected and were granted 120,000 leases in 25 s. The site
collapsed while they opened 800,000 watches, before any arrival or step. The run was interrupted after 111 s in that phase, so its history was not checked.

- **The source nodes' tunnels were the exhausted resource**, at 0.94 to 0.99 cores, dropping packets. The node processes used 1.6 to 2.0 of their 8 cores
  and 4.7 GiB, and the leader did not change.
- Clients dialled again: about 280,000 connections from each of two sampled generator machines by 40 s into the phase. The nodes rose from the 16,000
  connections that they needed to their limit of about 19,000.
- A sampled generator machine had 57,000 sockets in TIME_WAIT, and spent half of its processor time searching for a free port.
- 91,000 leases expired in 90 s. The count of live leases fell to 67,000, and had returned to only 87,000 at the interruption.

This measures the tunnels and the descriptor limit, not the capacity of a node. It does show the same lack of recovery as run 3, without TLS.
