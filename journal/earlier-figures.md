# Figures of earlier builds

The manual's page as it stood before [the figures of v0.3.0](figures-v0.3.0.md). "This release" is a build between v0.2.0 and v0.3.0.

The planned load for one site is 2,000,000 keys, 40,000 clients, 400,000 watches, 60,000 leases, 8,000 writes/s and 40,000 reads/s.
A wait runs from a request's scheduled time to its reply. Every timed run is also checked against the promises.

## A migration at full load on one machine

```sh
cutover bench --scenario scenarios/zorvanne-short.yaml --tls  # 3 minutes
cutover bench --scenario scenarios/zorvanne-site.yaml --tls   # 14 minutes, 10 of them in sync mode; 70 GiB of memory
```

All ten nodes, both bridges, the orchestrators and the load generators share one otherwise idle 32-core AMD EPYC virtual machine and
its disk. A run seeds, moves, promotes, rolls back, migrates again with the source's leader killed, and retires. It exits 1 if it misses the
scenario's limits, which include 100 ms and a p99 of 25 ms. The table is of `zorvanne-short.yaml --tls`, which starts the target under load.
Each figure is the median of three runs, with the worst in parentheses. **Only one met the scenario's limits.** The worst had 1.8% of its CPU time stolen, and the others at most 0.1%. None broke an invariant or lost a lease.
[The journal](longest-write-in-a-seed.md) has each run, beside v0.2.0. The rows marked † are [of an earlier build](retire-herd.md). The rows marked * are [of v0.2.0](cost-of-fixes.md). A VM whose host backs a page at its first access is slower in its first run.

| Figure | Measured | Target |
|---|---|---|
| Longest write, seed to retire | **86 ms (343)** | 30 ms; 2 s is allowed |
| Write p99 | **34 ms (51)** | 10 ms |
| Write p99 before the seed; in it; in sync mode * | 8.0 (8.4); 34 (51); 19 (19) ms | |
| Write gap at the promote † | **9.9 ms (13.7)** | 5 ms |
| Write gap in the rollback † | 5.5 ms (6.3) | |
| Longest write with the leader killed | 79 ms (149) | 120 ms |
| Watch staleness | 116 ms (324) | |
| Moving 10,000 clients * | 4.5 s (4.5) | |
| Seed, catch-up and verification | **32 s (35)** | 15 s |
| Packets a second on the source, before the seed * | **296,000 (298,000)** | 260,000 |
| Cores: source, target; bridges *, generators * | 6.1, 6.6; 0.8, 7.8 | |
| A node's restart, one run | 4.4 s | 5 s |

Through four [gateways](../docs/gateways.md) on the same machine, [with an earlier build](two-loads-against-v0.2.0.md), the longest write is **260 ms (348)** against a target of 50 ms, and the p99 is 39 ms (39). The source handles 21 to 23% of
the packets of direct clients.

| [Other loads](quiet-machine-runs.md) on such a machine, without TLS | Longest write, ms | Longest read, ms | Write p99, ms | Limit |
|---|---|---|---|---|
| `heavy.yaml --scale 3`: 6,000,000 keys and 24,000 writes/s | 993 (**2,036**) | **2,159 (8,377)** | 288 (635) | 2 s |
| `stock-swaps.yaml`: 20 stock clients with 8,000 swaps/s | 27 (488) | 31 (112) | 13 (70) | 1 s |
| `split-ownership.yaml`, one run, with its faults | 1,611 | 1,659 | | 2 s |

The worst runs had 2.7% and 1.3% of their CPU time stolen. **Five times the load fails on one machine.**

The variants below, [memory](#memory) and the first table of [other shapes](#other-shapes) were measured on v0.1.0 or earlier builds. `zorvanne-site.yaml --tls` had a longest write of 124 ms (152)
and met its limits in one run of three; [the journal](tls.md#a-third-pass) has the causes. It also [compares](sync-mode.md#what-the-alternatives-measure) sync mode with an
asynchronous reverse mirror, and both orders of promote and move.

| Variant on such a machine, one run for each figure | Longest write, ms | Write p99, ms | Limits |
|---|---|---|---|
| `herd-paced.yaml --tls` | 62 | 23 | met (2 s) |
| `herd-unpaced.yaml --tls` | 193 | 20 | met (2 s) |
| `etcd-clients.yaml`: 2,000 of the clients are stock clientv3 | 65; **400** and 70 on a busier host | **25.9; 36 and 26.2** in the worst group | **missed** |
| `mirror-catch-up.yaml`: a 30 s backlog clears in 3.1 s to the target and 3.0 s to the source, at over 92,000 changes/s | 26; 90 in fault windows | 12 | met (2 s) |

In those runs the target ran before the clients started. With `start_target` their handshakes with it fall in the seed, at 0.7 ms of CPU each.

### With too little CPU

`zorvanne-short.yaml` in plaintext, under `taskset` on the same machine. No run failed a request or lost a lease. [The journal](flow-control-results.md) has the method and each run of this section.

| Cores | Runs | Longest write, ms | Longest read, ms | Seed, s |
|---|---|---|---|---|
| 16 | 2 | 146 and 186 | 228 and 319 | 52 and 57 |
| 12, [on this release](quiet-machine-runs.md#single-runs) | 1 | **6,142** | **12,216** | 85 |
| 10 | 1, in which **the first move timed out** | **2,660** | **42,789** | 169 |

The [flow control scenarios](../scenarios) at scale 0.2 on 10 cores, three runs each:

| Scenario | Result |
|---|---|
| `flow-greedy-group` | The other groups' longest write is 906 ms (1,064). Every run had reads of 2.4 to 4.4 s outside the overloads. |
| `flow-large-move` | The move slows or pauses, and then finishes. Its longest write is 1,131 ms (1,953). |
| `flow-half-cpu` | Memory is level. Throughput falls to 40 to 73% in the middle third, and ends above its start. Writes are normal 7 s (11) after the overload. One run lost a lease. On this release none of five did, and **four had reads of 2.9 to 13.4 s** after the overload. |
| `flow-large-move-starved` | One run, on this release. The invariants hold and the move finishes, but **almost no request completes under the limit**, and reads wait up to 21 s after it. |

### Memory

The highest resident size of any node in each five minutes of `soak.yaml`, on such a VM beside other work. Keys and history rise to 3.5 GiB before each compaction, and fall to 2.3 GiB after it.

| GiB | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| v2 | 4.3 | 5.7 | 6.6 | 6.5 | 6.6 | 6.8 |
| v1 | 4.3 | 5.8 | 7.1 | 7.0 | 7.2 | 7.6 |

v2 is level once the history is full. Its peak is within twice the peak of its data plus 30 KiB for each of 8,000 clients, which is 7.2 GiB. Just after a compaction it is 2.9 times
the data, until the memory is reused. v1 was **still rising** in that run. This release unmaps bbolt's pages, and is [level at scale 0.15](resident-memory.md); the full soak has not been repeated.

## Other shapes

`cutover bench --scenario scenarios/shape-NAME.yaml` on the idle 32-core machine. Each figure is the median of three runs, with the worst in parentheses.
Every run but one met its limits of 100 ms and 25 ms. `link-delay`, whose delay of up to 80 ms counts as a fault, met its own limits in one run, with a longest wait of 550 ms.

| NAME | Longest write, ms | Write p99 of the worst group, ms | Write gap at the promote, ms |
|---|---|---|---|
| `lease-churn` | 45 (51) | 14 (15) | 8.8 (9.2) |
| `few-clients` | 49 (56) | 24 (**25.6**) | 15 (21) |
| `fan-out` | 15 (17) | 12 (12) | 7.7 (8.4) |
| `large-values` | 26 (27) | 14 (14) | 9.6 (10.2) |
| `three-sites` | 23 (32) | 14 (14) | 30 (34) |

[The journal](other-shapes.md#both-kinds-of-client) has all eight shapes through the library and stock clients, on 9 shared cores. Stock clients miss the limits in each of them there.

## Fleets

An idle site of `dev up`, 15 processes, takes 0.75 GiB and about one core of the shared VM. Its CPU time goes to heartbeats and polls.

`go test ./internal/orchestrator -v -run TestFleet -fleet-sites 100 -fleet-concurrency 20` migrates one-node sites with a writer each, with one site down and the orchestrator's leader killed halfway.
With the servers of 11 sites in each process, on 12 shared cores, three runs took 10 to 12 s and lost no write; the longest write took 106 to 201 ms. The two surviving replicas used about 1.4 cores and 1.5 GiB together.
As 303 processes, which is how that command runs them, the sites **did not fit** on those cores. [The journal](fleet.md) has every run.

## Against etcd

```sh
.ci/install-tools
taskset -c 0-7 go test -tags external -run '^$' -bench Writes -benchtime 1x ./test/compatibility
```

Five nodes of each, in turn, with the client on 8 cores of an otherwise idle machine with one disk: 200 connections, 256-byte values, Zipf over 2,000,000 keys,
no preload, no watches or leases. Ten seconds at 8,000 writes/s, then ten with 4,000 concurrent writers. The median of three runs each, and the range of the rate.

| | v2 | etcd 3.7.4 |
|---|---|---|
| Highest write rate, per second | 80,300 (73,100 to 83,700) | 25,300 (22,200 to 28,500) |
| Cores at 8,000 writes/s | 3.4 | 4.8 |
| Write p50 at 8,000 writes/s, ms | 2.8 | 7.6 |
| Write p99 at 8,000 writes/s, ms | 5.2 | 20.8 |

Under 1% of the CPU time was stolen. The highest rate is bound by CPU: applying on five replicas takes a third, and the client a fifth.

## On separate machines

Every process has its own VM, and a node 6 or 8 cores. The command is `cutover bench --plan` with TLS, as in [bench.md](../docs/bench.md#other-machines). A VM's traffic passes through a tunnel
that carries about 50,000 packets a second. **The hosts are shared: at any moment some machines had over half of their CPU time stolen, and most waits over 2 s coincide with that.**
No checked run broke an invariant or lost a lease. The machines that lost the most were left out. The journal has the layout, every run and the causes, [for the loads through gateways](wide-load-second-series.md) and [for the others](wide-load.md).

| Load | Longest write of each run, ms | Seed, s |
|---|---|---|
| `wide.yaml`: 200,000 clients, 2,000,000 watches and 300,000 leases behind 32 gateways | 1,042; **2,338**; 1,690. Without a migration, 703. | 63; 43; 44 |
| `heavy.yaml --scale 3` | **2,431**, and a read of **19,932** | 220 |
| `heavy.yaml --scale 5`, plaintext, unchecked | **3,527** | **broke its retention** |
| `zorvanne-three-sites.yaml`, 30 to 80 ms apart, with 10 gateways each | 758 | 38 |
| The same sites. A leader, follower, bridge or gateway stops for 40 s in each phase. | **2,855** on one starved client machine, and otherwise under 2,000; **14,093** with 20 to 45% of all CPU time stolen | 40; 69 |
| Such stops at one site, with direct clients | **5,394**, and **2,512** before the first fault | 68 |

At the wide load a group of 50,000 clients moves in 5.5 to 6.2 s. The source takes 11 cores and 21 GiB, the target 9 and 20, and the gateways 18 and 29. At five times the writes, the goroutine that applies them is saturated.

Direct clients at the planned load take 55 to 80% of a node's tunnel, which leaves four nodes too little. On quieter hosts, and without a fault, [an earlier build](separate-machines.md) had a longest write of 313 ms (368).
With 20,000 [descriptors](../docs/limits.md#connections) a node, a cluster accepts about 92,000 direct clients.

## What bounds it

| Resource | Cost | Bound | Measured |
|---|---|---|---|
| Write before the promote | 1 fsync (0.5 to 1 ms) and 6 hops | about 2 ms | p50 of 3.5 ms at 8,000 writes/s: a write also waits for the [round](../docs/consensus.md#rounds) in flight |
| Write in sync mode | 2 fsyncs in sequence and about 12 hops | about 4 ms | see the p99 above |
| Write gap at the promote | the seal's commit on the target, then one write in sync mode | about 5 ms | see above |
| Client messages | about 195,000 a second, at 33 to 42 µs for a bare TCP send and receive here | 6 to 8 cores | 21 cores for everything, 7.4 of them the generators' |
| Client packets | 3 for a request or a renewal, 2 for an update | 215,000 a second, and about 10,000 for Raft | see [separate machines](#on-separate-machines); the rest is mostly heartbeats |
| Seed | 1.1 GB to each of five nodes | 22 s on a 250 MB/s disk | see above; it includes catching up and verifying |

CPU for each message is the scarce resource, and queueing for CPU makes the tail. Profiles are flat: a quarter of a node's time is in socket
writes, and no function of the store takes over 10%.

Waits under faults are in [the journal](feature-measurements.md), with each feature's own figures, and the cost of each protocol in [the journal](component-measurements.md).
