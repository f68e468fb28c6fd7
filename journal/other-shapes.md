# Workloads of other shapes

## Problem

Every limit and batch size had been tuned on one workload. The six `scenarios/shape-*.yaml` files differ from it in value
size, fan-out, client count, TTL, churn, link delay and site count.

All runs used 16 cores of a 32-core VM and its one disk, which other work shared. Two runs of one build differed by up to
a factor of 3, so only large differences count. Most cells are one run; a list is one figure for each run. Times are in ms.

Two variants of `shape-few-clients.yaml` isolate one cause each. Both have a single writing client.

- **Delayed:** 10,500 writes/s and 16,000 reads/s, with 40 ms on the link from the first move through the promote and the rollback.
- **Overloaded:** 5,500 writes/s, 2 s TTLs, and a burst of 10 times for 2 s during the move.

## Ranking, worst first

| Scenario | At first | Now |
|---|---|---|
| overloaded | 3,000 leases lost, 30,318 failed writes | nothing lost or failed; longest write 5,002, 4,877 |
| `link-delay` | the seed lasts until the delay ends; a promote is impossible | passes; longest write 590, 621 (limit 1,000) |
| delayed | capped near 7,000 writes/s; longest write 5,255, 4,544 | keeps up; 740 |
| `lease-churn` | longest write 870, 730; p99 of `fleet` 405, 404 | 334, 189, 300; p99 153, 77, 95 |
| `few-clients` | longest write 491, p99 323 | 206, 168; p99 169, 74 |
| `three-sites` | longest write 310 | 312, 888, 204; not improved |
| `fan-out` | longest write 142, p99 49 | 132, 105; p99 71, 50; not improved |
| `large-values` | longest write 58, p99 27 | 54, p99 27; not changed |

The first three rows were collapses. The others keep every invariant and miss a latency limit.

## A backlog in the client lost its leases

Each waiting call had a hedge timer that fired every 100 ms or more, started a goroutine and took the client's mutex. With
tens of thousands of calls the client completed 5,000 to 10,000 writes/s, and its renewals came too late. The delayed variant
once ended in the same way, with 3,001 leases lost.

A client now has at most 4,096 active calls, which is what a connection carries anyway. The others wait on a channel with no
timer, and renewals are exempt. By itself, on the overloaded variant:

| | lost leases | failed writes | generator's longest lateness | generator memory |
|---|---|---|---|---|
| before | 3,000 | 30,318 | 5,046 | 2,905 MiB |
| after | 0 | 0 | 2,163 | 974 MiB |

The collapsed run also reported a missed event and an incomplete final scan. Both came from the harness: it stopped waiting
for the backlog after 30 s, and writes committed after its scan. Such a run now [fails as `drain_timeout`](bugs/bug-slow-watch-counts-as-missed-event.md).

## One page for each round trip

With 40 ms of delay a bridge read 1 MiB every 80 ms. The seed ran at 12 MB/s, and the mirror gained only 0.3 s a second on
a load of 8 MB/s.

| Attempt | Seed step | Notes |
|---|---|---|
| one page | 19.4 s | ended only after the delay did; longest write 39 |
| one batch of up to 16 MiB, which the standby splits | 27.8 s | 5 leader changes, 11 GiB on the target |
| the same, and up to 16 seed chunks in a call | 11.3 s | a leader resigned because its disk stalled |
| up to 16 pages in a reply, applied one by one (chosen) | 8.6, 9.0, 10.8 s | no leader change; longest write 219 to 428 |

The large batch was a mistake: it raised the bytes in flight towards the standby 16 times, and a batch that takes over
200 ms is hedged and proposed again. Now only the read is larger, and the standby still gets at most 16 batches of 1 MiB.
The copy took about 7 s instead of 9 s, and the catch-up 2 to 3 s instead of 10 s. The price is that the seed now competes with the
primary for the shared disk, as it does without a delay.

The page count follows the status polls' round trip, so a fast link has one page as before. These runs had a page for each 5 ms.
It is now one for each 10 ms, so that a busy local machine does not get larger calls; that was checked once, at a quarter of the load on 8 busy cores, where it passed with a longest write of 957 during the seed.
Several reads in flight would also save up to a round trip of lag, but need a cursor for each bridge on the node. They were not built.

## The promote's gate ignored the link

The source refused a promote unless the target confirmed within 150 ms, and a Confirm alone took 160 ms. Every attempt ended
in a forced rollback after 3 s. The gate now adds two of the shortest recent round trips, at most 400 ms. By itself, the
promote step went from 7.8 s, until the delay ended, to 0.5 s.

## Admission capped throughput under delay

1,024 active writes over a round trip of 160 ms are 6,400 writes/s on a node. A larger constant would bring back the
retry load that the limit prevents during an outage. Instead each 20 ms of the link's shortest recent round trip adds the limit once
more, up to 16 times. By itself, the delayed variant's longest write went from 16,297 to 2,461 and 1,029.

## A restarted group delayed the others

When `jobs` restarts, it sends 12,000 grants and then 12,000 puts, and every other write queued behind them. Each put waits
for its grant, so pacing the grants paces the whole start.

| Active grants on a node | longest write | p99 of `fleet` | p99 of `single` |
|---|---|---|---|
| no limit of their own | 870, 730 | 405, 404 | 338, 210 |
| 32 | 1,459 | 172 | 78 |
| 16 for each group (chosen) | 334, 189, 300 | 153, 77, 95 | 121, 79, 70 |

With one queue, the grants of `fleet`'s own churn waited behind the restart. A small limit on all of a group's writes was
rejected without a run, because it caps a group's rate whenever commits are slow.

## Fan-out: no gain

One write wakes 1,200 sessions on each node. The guess was that Go polls the network only every 10 ms while they run.
Commit c0b4c03 wakes 24 sessions for each processor each millisecond. Three alternating runs, through the first promote:

| | p99 before the seed | p99 of `fleet` | longest write | longest staleness |
|---|---|---|---|---|
| at once | 42, 34, 57 | 63, 58, 50 | 144, 116, 71 | 134, 103, 95 |
| paced | 26, 27, 19 | 55, 44, 61 | 108, 90, 103 | 154, 115, 143 |

It helps before the seed, but not over a migration, and staleness rises. The next commit reverts it.
An event is still encoded once for each watch; what sharing would gain was not measured.

## Checked and left

- **Byte bounds.** Log entries, mirror batches, seed chunks and watch updates are bounded by bytes. Renewal rounds are bounded
  by count, of fixed-size ids. In `large-values`, the group that carries 1 MiB values and slow watches lost no 2 s lease,
  and its longest write was within 7 ms of the other group's.
- **`three-sites`** is slow while clients are on the standby or in sync mode, with the 16 cores about 72% busy, half of it in the kernel.
  The probable cause is that at 400 reads/s on a node nearly every read has its own Confirm and read barriers.
- **`few-clients`** first had twice its rates. Its bursts of 31,000 writes/s overloaded the cores (1,585 before, 2,508 after), so
  it was halved. No change was aimed at the remaining latency.
- **500,000 events/s for one client.** The first draft had 16,000 key watches on 8 clients, 4 million events/s in all. Each
  move took 10 s, the client's catch-up timeout. Its check did not finish in the 75 s allowed.
- **The link's delay counted twice** in all these runs: it applied on both sides of a bridge, so 40 ms was a round trip of 160 ms. The harness now halves it, and the scenario's values were doubled to match.

## On an idle machine

The misses above were mostly the shared machine's. On 32 idle cores at `33b7114`, five shapes met their limits in all three runs; `docs/performance.md` has the figures.
Alternated with the build before `overload.md`, `lease-churn` had a longest write of 57, 47 and 56 ms against 151, 62 and 87 ms.

The figures for these shapes and for the comparison with etcd in [performance.md](earlier-figures.md#other-shapes) were measured at `100d027`.

## Both kinds of client

One run each at `97a53ac`, at **scale 0.2 on 9 cores** of a shared machine. Stock clients already used 7 cores at scale 0.3, so 0.5 was not tried. The limits are 100 ms for the longest
write, 25 ms for each group's p99, and 1,000 ms in a fault window. A run with over 3% stolen proves neither a hit nor a miss.

| Shape | Library: longest write, p99 in ms | Limits met | Stolen, % | `--client etcd`: longest write, p99 in ms | Limits met | Stolen, % |
|---|---|---|---|---|---|---|
| batch-waves | 40, 21 | yes | 0.9 | 239, 157 | no | 1.0 |
| fan-out | 9, 8 | yes | 0.3 | 86, 55 | no: p99, 2 reads | 0.6 |
| few-clients | 40, 31 | no: p99 | 0.7 | 344, 251 | no | 0.5 |
| hot-counters | 49, 20 | yes | 0.3 | 227, 138 | no | 0.6 |
| large-values | 61, 40 | no: p99 | 1.4 | 141, 36 | no | 2.0 |
| lease-churn | 125, 67 | no | 4.8 | 1,036, 539 | no; **1 lease lost**, `retire` refused | 2.5 |
| link-delay | 822 in the fault window | yes | 6.6 | 1,921 in the fault window | no; **2 leases lost** | 7.9 |
| three-sites | 76, 44 | no: p99, 1 read | 1.3 | 588, 461 | no | 1.1 |

No other invariant broke. The lost leases led to a [change of the drain](stock-overload.md#short-ttls-in-the-drain), `b6514ea`. With it, three shapes with short TTLs ran again through stock clients and lost none:
`lease-churn` 1,163 and 658 ms (0.8% stolen, `retire` [still refused](etcd-retire-gate.md#client-churn)), `link-delay` 1,928 ms (0.4%), and `large-values` 66 and 41 ms (0.4%). The stock clients' misses were not investigated.

## Two shapes written after the tuning

Both were written before their first run and not changed after it. Their limits are the promised 2 s. They ran at `ec7020b2` on seven cores, with seeds 1 to 3 and at most 0.4% stolen.
Library clients ran at scale 1 and stock clients at 0.5, which each took 4.6 to 5.8 cores; no larger scale was tried. Every run kept its invariants and leases, and had no election. Times are in ms.

| Shape | Client | Longest write | Longest read | Staleness | Passed |
|---|---|---|---|---|---|
| `shape-hot-documents.yaml` | library | 840, 530, 452 | 855, 548, 576 | 717, 594, 438 | 3 |
| | stock | 444, 391, 149 | 707, 924, 179 | 474, 1,102, 118 | 3 |
| `shape-short-lived-mesh.yaml` | library | 752, 1,510, 1,168 | 948, 1,605, 1,041 | 1,006, **2,158**, 1,351 | 2 |
| | stock | **2,229, 2,296, 2,089** | **6,124, 3,826, 7,438** | **4,432**, 1,196, **2,839** | 0 |

The mesh is handled badly in two ways, and neither was fixed.

- **The move never ended with stock clients.** In the run that I read, it began before the first lease had expired, so the gate's baseline was 0 expiries a second. The normal 150 then paused it again and again, until the step's 30 s had passed.
  A site that has run for longer than a TTL has a true baseline.
- **Ranges of the largest services took 4 to 7 s**, and writes just over 2 s, although the generator was at most 0.5 s late. Each new worker lists such a range too. The cause was not traced.
