# Figures of v0.4.0

Each benchmark ran `b7bb8a53`, which is v0.3.0, and a later build alternately, three times each, on an idle 32-core AMD EPYC VM, with no warm-up. The runs are in their order, and none is left out. Times are in ms.
"In a fault" is the longest write in a fault window, which the other maxima exclude. **Every run in these tables kept the invariants, failed no request and lost no lease.**

## The main job with a running target, after the first fix

`zorvanne-short-early-target.yaml --tls`. The new build ends with the commit "Keep the main job's other order of starting the target as a scenario".

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target | Limits |
|---|---|---|---|---|---|---|---|---|---|
| v0.3.0 | 7.21% | 1,084 | 102 | 1,262 | 11.3; 84.1 | 43.0 | 21.2 | 17.0; 16.1 | missed |
| new | 2.02% | 64 | 57 | 72 | 7.6; 20.7 | 28.7 | 21.3 | 15.9; 15.4 | met |
| v0.3.0 | 0.44% | 1,558 | 82 | 1,752 | 7.6; 79.5 | 23.8 | 22.2 | 16.3; 15.9 | missed |
| new | 0.60% | 228 | 70 | 99 | 7.5; 29.1 | 45.4 | 21.1 | 16.0; 15.8 | missed |
| v0.3.0 | 0.64% | 654 | 106 | 877 | 7.5; 30.5 | 23.3 | 22.2 | 16.2; 15.7 | missed |
| new | 1.04% | 57 | 77 | 85 | 8.4; 26.9 | 38.0 | 21.1 | 16.1; 15.5 | missed |

Beside earlier bug fixes, this build has only [the fix of the seed's start](stale-notices.md), so this is that fix's own gain. The 228 fell 13 s into the seed.

## The same, after the other changes

`zorvanne-short-early-target.yaml --tls`. The new build ends with the commit "Show an early acknowledgement in sync mode without a random seed".

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target | Limits |
|---|---|---|---|---|---|---|---|---|---|
| v0.3.0 | 0.41% | 610 | 80 | 716 | 7.8; 28.3 | 24.5 | 22.3 | 16.1; 15.8 | missed |
| new | 0.29% | 79 | 58 | 62 | 6.6; 19.8 | 28.4 | 20.4 | 15.8; 15.2 | met |
| v0.3.0 | 0.06% | 392 | 69 | 655 | 6.7; 20.4 | 22.7 | 21.9 | 15.9; 15.6 | missed |
| new | 0.09% | 167 | 59 | 95 | 6.7; 24.3 | 34.3 | 20.1 | 15.9; 15.1 | missed |
| v0.3.0 | 0.23% | 1,040 | 89 | 940 | 7.9; 33.8 | 36.9 | 21.7 | 16.8; 16.0 | missed |
| new | 0.35% | 160 | 71 | 87 | 6.8; 25.3 | 37.1 | 20.4 | 16.1; 15.6 | missed |

v0.3.0's longest writes all fell in the seed's first second. The new build's fell 17 to 30 s into the seed, and no other step had one over 52. In the two slow runs, 605 and 480 writes took over 100 and no read did, which points to [the shared disk](disk-bursts-in-a-seed.md).

**The seed had become slower,** in both series. A standby's indexing [yields when its wake-ups are late](twelve-cores.md), which v0.3.0's did not, and it counted the length of its own steps and the rounding of a sleep as lateness.
It now measures the pause alone, and allows 1 ms. At scale 0.35 on a Xeon VM, alternated, a seed took 9.3 and 8.8 s before that change, 7.7 and 7.5 s after it, and 8.1 and 8.0 s in v0.3.0. **Wrong guess:** that the verification would gain too. It took 0.5 to 0.8 s in all three.
A copy at 20 to 26 ms a page, instead of 14, would stay nearer the disk's sustained rate. It was not tried, because it would add 7 to 14 s to every seed of this size.

## The same, after the change to the indexing

`zorvanne-short-early-target.yaml --tls`. The new build ends with the commit "Keep a seed's indexing at its rate on an idle standby".

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target | Limits |
|---|---|---|---|---|---|---|---|---|---|
| v0.3.0 | 20.59% | 6,725 | 114 | 19,510 | 52.8; 2228.2 | 75.7 | 20.1 | 18.2; 17.5 | missed |
| new | 0.34% | 42 | 57 | 59 | 6.9; 17.0 | 22.5 | 21.1 | 15.3; 15.0 | met |
| v0.3.0 | 0.06% | 1,381 | 75 | 1,576 | 8.0; 53.3 | 35.4 | 21.9 | 16.5; 15.6 | missed |
| new | 0.20% | 81 | 71 | 74 | 7.4; 27.2 | 39.2 | 20.6 | 16.4; 15.4 | missed |
| v0.3.0 | 0.03% | 1,085 | 77 | 1,158 | 6.9; 30.3 | 23.6 | 22.2 | 16.0; 15.7 | missed |
| new | 0.07% | 141 | 63 | 98 | 6.7; 76.4 | 38.6 | 20.4 | 15.9; 15.3 | missed |

The ranges overlap those of the previous series, so this shows no gain from that change. One seed took 22.5 s, but two still took 39. Over the three series, the nine longest writes have a median of 81, and four exceed 100.

## The main job with a target that starts under load

`zorvanne-short.yaml --tls`. The new build ends with the commit "Record the heavy load at scale 5 on separate machines".

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target | Limits |
|---|---|---|---|---|---|---|---|---|---|
| v0.3.0 | 4.22% | 165 | 98 | 185 | 11.1; 45.7 | 43.7 | 21.7 | 16.8; 16.1 | missed |
| new | 0.73% | 251 | 67 | 107 | 7.2; 27.0 | 39.8 | 21.0 | 16.0; 15.5 | missed |
| v0.3.0 | 0.10% | 54 | 79 | 56 | 7.5; 19.4 | 23.5 | 22.3 | 16.3; 15.5 | met |
| new | 0.09% | 42 | 54 | 49 | 6.5; 14.9 | 24.4 | 21.3 | 15.5; 14.9 | met |
| v0.3.0 | 0.07% | 58 | 102 | 67 | 7.3; 18.2 | 23.5 | 22.2 | 16.1; 15.2 | met |
| new | 0.06% | 54 | 109 | 56 | 6.4; 14.5 | 24.4 | 21.2 | 15.6; 15.2 | met |

No gain in the longest write is shown. The 251 fell in the seed, again with thousands of slow writes and one slow read.

## Through gateways

`zorvanne-short-early-target.yaml --tls --gateways 4`. The new build ends with the commit "Journal the cost of quiet clients and the work that an overload adds".

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target | Limits |
|---|---|---|---|---|---|---|---|---|---|
| v0.3.0 | 11.35% | 3,323 | 348 | 3,489 | 25.2; 644.1 | 70.4 | 22.7 | 16.6; 16.2 | missed |
| new | 0.32% | 242 | 125 | 283 | 10.6; 35.4 | 24.9 | 23.5 | 14.5; 14.1 | missed |
| v0.3.0 | 0.07% | 557 | 92 | 683 | 12.1; 39.5 | 24.1 | 24.4 | 15.4; 15.2 | missed |
| new | 0.28% | 103 | 110 | 105 | 10.2; 32.2 | 24.9 | 23.8 | 14.7; 14.2 | missed |
| v0.3.0 | 0.09% | 377 | 90 | 464 | 12.3; 39.5 | 24.1 | 24.4 | 15.5; 15.2 | missed |
| new | 0.04% | 83 | 79 | 92 | 9.4; 26.6 | 24.3 | 23.7 | 14.5; 14.0 | missed |

The new build's longest writes all fell in the rollback. The first run of v0.3.0 had its longest before the seed, with much stolen time.

## The leader stops for 40 s

`peak-leader-stops.yaml --tls`. The new build ends with the commit "Journal the second pass over the apply goroutine".

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target | Limits |
|---|---|---|---|---|---|---|---|---|---|
| v0.3.0 | 2.45% | 1,140 | 2,216 | 1,423 | 7.0; 106.6 | 50.5 | 21.9 | 18.3; 17.6 | missed |
| new | 0.21% | 34 | 894 | 56 | 5.6; 14.8 | 27.6 | 20.9 | 18.0; 16.6 | met |
| v0.3.0 | 0.07% | 684 | 2,043 | 932 | 6.4; 72.9 | 24.1 | 22.3 | 17.8; 17.2 | missed |
| new | 0.05% | 64 | 876 | 42 | 5.5; 14.9 | 28.0 | 21.0 | 18.0; 16.6 | met |
| v0.3.0 | 0.03% | 1,232 | 1,882 | 996 | 5.9; 56.0 | 33.0 | 22.0 | 18.1; 17.4 | met |
| new | 0.05% | 28 | 1,032 | 45 | 5.4; 13.8 | 35.3 | 20.7 | 18.4; 16.6 | met |

The whole gain is in the stop during the seed. **The other two stops became slower:** 770 against 640 in async mode, and 828 against 602 in sync mode, as medians. The likely cause is [the longer heartbeat interval](overload-feedback.md#costs) of a divided site.
[On a Xeon VM with stolen time](failover-at-peak.md#results) the same kind of stop took 1.8 to 3.2 s.

## Three times the load

`heavy.yaml --scale 3`. The new build ends with the commit "Wrap three long lines".

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target | Limits |
|---|---|---|---|---|---|---|---|---|---|
| v0.3.0 | 1.51% | 934 | 251 | 1,555 | 24.8; 179.3 | 113.7 | 25.3 | 39.0; 37.3 | met |
| new | 1.63% | 377 | 172 | 381 | 10.0; 85.6 | 85.5 | 24.6 | 36.0; 35.5 | met |
| v0.3.0 | 0.20% | 673 | 313 | 951 | 14.6; 132.2 | 97.9 | 25.4 | 37.5; 35.9 | met |
| new | 0.56% | 186 | 136 | 318 | 8.8; 65.6 | 84.2 | 24.7 | 35.7; 34.9 | met |
| v0.3.0 | 0.61% | 528 | 246 | 791 | 15.1; 106.3 | 87.9 | 25.3 | 36.5; 36.1 | met |
| new | 0.60% | 186 | 138 | 238 | 8.8; 76.0 | 87.6 | 24.6 | 36.0; 35.0 | met |

This is in plaintext. The build lacks [the fix of a periodic stall](apply-second-pass.md). On the Xeon VM, one run of it with 5.7% stolen and `perf` running had a write of 2,066.

## Single runs on a 32-core Xeon VM

All have TLS, and kept the invariants, the limits and every lease. The two shapes were written after the tuning.

| Scenario | Build | Stolen | Longest write | Longest read | Write p50; p99 | Seed, s | Cores of the nodes |
|---|---|---|---|---|---|---|---|
| `shape-quiet-fleet.yaml` | new | 13.3% | 89 | 115 | 7.5; 38 | 3.1 | 9.2 |
| | v0.3.0 | 0.6% | 896 | 836 | 5.1; 34 | 2.1 | 11.0 |
| `shape-ingest.yaml` | new | 1.2% | 23 | 21 | 4.6; 11 | 4.9 | 10.9 |
| | v0.3.0 | 0.1% | 28 | 24 | 4.2; 9.8 | 4.8 | 10.9 |
| `etcd-clients.yaml --scale 0.25`, with 500 stock clients | new | 1.3% | 43 | 50 | 4.9; 14 | 7.0 | 8.9 |
| | v0.3.0 | 0.4% | 90 | 73 | 4.9; 11 | 5.7 | 9.1 |
| `peak-gateway-stops.yaml` | new | 0.5% | 288; **1,785** in a fault | 365; 1,811 | 12; 68 | 37 | 8.9 |

The ingest shows no gain from the cheaper apply. These runs precede the change to the indexing.

**On 12 cores of that VM,** in plaintext, `zorvanne-short-early-target.yaml` missed 2 s: writes waited 5.6 s in the seed, 6.8 s in the move and 22 s in the rollback, which did not finish. The seed took 143 s.
That is one run, with 0.3% stolen and other runs on the remaining cores at its end. Its check was cut off, so it says nothing of the invariants or the leases. [What stands in the way](overload-feedback.md#what-stands-in-the-way) is unchanged.

[The wide load and scale 5](wide-load-third-series.md) ran on separate machines.
