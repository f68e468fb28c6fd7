# What the resource limits cost in the main job

The bug fixes after the speed work added accounting and admission to the write path. **The main job shows no cost.**

`cutover bench --scenario scenarios/zorvanne-short-early-target.yaml --tls` ran on an idle 32-core AMD EPYC VM, alternately with `338372a7`, which precedes those fixes, and `3c0b495d`.
There was no warm-up, and the disk was synced between runs. The runs are in their order, and none is left out. Times are in ms, and the columns are those of [the earlier figures](figures-v0.4.0.md).

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target |
|---|---|---|---|---|---|---|---|---|
| `338372a7` | 4.17% | 74 | 98 | 82 | 8.2; 22.2 | 25.1 | 20.9 | 15.9; 15.0 |
| new | 1.16% | 55 | 86 | 82 | 7.2; 21.1 | 23.4 | 21.2 | 16.2; 15.3 |
| `338372a7` | 0.22% | 49 | 60 | 50 | 6.5; 15.1 | 22.1 | 21.0 | 15.6; 15.2 |
| new | 0.07% | 32 | 59 | 49 | 6.2; 14.2 | 21.9 | 21.0 | 15.7; 15.2 |
| `338372a7` | 0.06% | 80 | 55 | 77 | 7.0; 23.0 | 29.8 | 20.5 | 15.9; 15.4 |
| new | 0.21% | 44 | 154 | 48 | 6.6; 15.7 | 22.0 | 21.3 | 15.4; 15.3 |

Every run kept the invariants and the limits, failed and shed no request, and lost no lease. The one election of each run follows the scenario's kill of the leader.

The new build's medians are 44 against 74 for the longest write, 15.7 against 22.2 for the p99, 22.0 against 25.1 s for the seed, and 21.2 against 20.9 cores.
That is no evidence of a gain: the ranges overlap, and the old build's first run had the most stolen time. The longest write in a fault is higher, at 86 against 60, also with overlapping ranges.

Neither build had a seed of 39 s or a write over 100 outside a fault, as earlier series had. So that difference is probably the machine's disk, or the sync between runs.
Gateways, stock clients and the heavy load were not measured again.

## A sample of the fault matrix

`cutover matrix --scale 0.1 --parallel 5 --shard-count 4 --shard 0` ran on the code of `ce807930`, on 32 otherwise idle cores, and was stopped after 29 of its 42 cases. 28 passed.
`matrix-007` kept the invariants and missed the 2 s of staleness, with 2,445 ms. It was neither traced nor repeated. The other cases were not run.
