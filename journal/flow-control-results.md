# Results of flow control on one machine

Every run of `1ae5e7e` on an idle 32-core virtual machine (AMD EPYC, 125 GiB, one disk). Later commits were not measured here.

| Situation | Required | Result |
|---|---|---|
| 12 cores | finishes, with no failed request | Met in three runs. The longest write is 1.4 to **3.2 s**, against a target of 250 ms. |
| 10 cores | target: under 2 s | **Missed**: 2.7 s, and the first `cutover` timed out. |
| 16 cores | target: 100 ms | Missed: 146 and 186 ms. |
| 32 cores, TLS | targets: 40 ms, p99 of 12 ms | Missed: medians of 50 and 15.8 ms. All three runs met the scenario's limits. |
| Greedy group | the others under 2 s | Met for writes: 753 to 1,064 ms, against a target of 250 ms. Every run missed the read limit. |
| Half of the CPU | last third at least 90% of the first; level memory; no lost lease | The first two are met, but the middle third falls to 40 to 73%. **One run lost a lease, which violates an invariant.** |
| Large move | slows or pauses, then finishes | Met. The longest write is 676 to 1,953 ms, against a target of 500 ms. |

## Method

```sh
ulimit -n $(ulimit -Hn)    # 20,000
taskset -c CORES cutover bench --scenario scenarios/NAME.yaml --dir DIR --report NAME.json [--scale 0.2] [--tls]
```

90 GiB of memory were touched once beforehand, because the host backs a page at its first access. All runs have the default seed.
The order was 12 cores, TLS, 12, 12, 16, TLS, 10, TLS, 16. The runs with TLS and on 16 and 10 cores had the machine to themselves.

Each 12-core run (cores 0-11) started together with `flow-greedy-group` (12-21) and with `flow-half-cpu` followed by `flow-large-move` (22-31).
Those ended within its first 190 s. **They shared the disk, the caches and the memory bandwidth**, so each may be slower than it would be alone.
Stolen CPU is the share of all 32 cores. Only summaries of the reports were kept, and no logs or histories.

Latencies are in ms, and outside fault windows unless a row says otherwise. A p99 is that of the worst group.

## `zorvanne-short` at full size on fewer cores

No run failed a request, lost a lease or violated an invariant. All missed the scenario's limits of 100 ms and a p99 of 25 ms.
The scenario kills a leader once, which accounts for one election.

| Cores | 12 | 12 | 12 | 16 | 16 | 10 |
|---|---|---|---|---|---|---|
| Stolen CPU, % | 0.55 | 0.02 | 0.02 | 0.01 | 0.01 | 0.00 |
| Finished | yes | yes | yes | yes | yes | **no** |
| Elections | 1 | 1 | 1 | 1 | 1 | 0 |
| Longest write | **3,173** | 1,873 | 1,391 | 146 | 186 | **2,660** |
| Its step | seed | seed | seed | rollback | rollback | seed |
| Longest write after the first seed | 1,154 | 1,458 | 1,216 | 146 | 186 | 2,504 |
| Write p99 | 1,094 | 573 | 510 | 42.2 | 46.8 | 1,357 |
| Write p50 | 174 | 46 | 45.5 | 10.6 | 11.4 | 151 |
| Longest read | **30,342** | 4,095 | 6,023 | 228 | 319 | **42,789** |
| Staleness | 1,454 | 883 | 959 | 175 | 121 | 947 |
| Longest write with the leader killed | 874 | 759 | 525 | 182 | 125 | not reached |
| Longest wait of any kind in that window | 1,011 | 2,535 | 772 | 255 | 139 | not reached |
| First seed, s | 159 | 126 | 104 | 56.9 | 51.7 | 169 |
| First `cutover`, s | 6.3 | 9.6 | 6.6 | 4.4 | 4.3 | **timeout at 30** |
| Load duration, s | 270 | 248 | 223 | 157 | 152 | 210 |

On 12 and 10 cores the seed comes close to its timeout of 180 s, and reads wait far longer than writes.

## `zorvanne-short --tls` on 32 cores

All three runs met the limits, with no failed request, no lost lease and the one election after the kill.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Stolen CPU, % | 0.20 | 0.07 | 0.18 |
| Longest write | 87.7 | 37.4 | 50.1 |
| Its step | sync mode | rollback | seed |
| Write p99 | 22.1 | 14.2 | 15.8 |
| Write p99 before the seed; in it; in sync mode | 8.3; 19.6; 33.4 | 7.5; 15.5; 13.8 | 7.7; 17.3; 16.4 |
| Write gap at the promote | 14.2 | 7.7 | 7.8 |
| Write gap in the rollback | 10.6 | 8.5 | 2.9 |
| Longest wait with the leader killed | 83.5 | 83.4 | 95.6 |
| Longest write in that window | 76.3 | 73.6 | 95.6 |
| Staleness | 91.7 | 89.7 | 91.6 |
| Lease expiry delay | 1,603 | 764 | 1,475 |
| First `cutover`, of 10,000 clients, s | 4.13 | 4.31 | 4.36 |
| First seed, s | 24.0 | 22.8 | 23.9 |
| Cores: source, target, bridges, generators | 5.8, 6.7, 0.8, 7.4 | 5.9, 6.9, 0.8, 7.3 | 5.9, 6.8, 0.8, 7.5 |
| Source packets a second, before `start_target` | 291,000 | 299,000 | 296,000 |
| The same in the first seed | 281,000 | 282,000 | 281,000 |
| The same over the whole load | 138,000 | 140,000 | 141,000 |

The orchestrators took 0.17 cores and the harness 0.26. The serving cluster is above the target of 260,000 packets a second;
the mean over the load is lower only because the source serves for part of it.

## `flow-greedy-group`, scale 0.2 on 10 cores

No run failed a request, lost a lease, had an election or violated an invariant. Every run **missed the read limit** of 2 s.
The summaries do not say in which group those reads were.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Stolen CPU, % | 2.8 | 0.03 | 0.08 |
| Longest write in the overloads: `light_1`; `light_2` | 1,011; 1,064 | 701; 753 | 869; 906 |
| Longest read in the overloads: `light_1`; `light_2` | 1,173; 1,342 | 888; 753 | 906; 839 |
| Light groups' longest write at other times | 160 | 51 | 82 |
| Longest read of any group outside the windows | **4,411** | **2,422** | **2,603** |
| Reads over the limit | 2,490 | 98 | 212 |
| The move of `light_1`, s | 17.2 | 18.4 | 15.2 |

## `flow-half-cpu`, scale 0.2 on 10 cores

No run failed a request or had an election. About 24,000 requests a second are offered to five nodes on one core.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Stolen CPU, % | 2.8 | 0.03 | 0.07 |
| Completed a second in the thirds | 2,324; 934; 4,480 | 4,272; 2,553; 5,757 | 2,989; 2,168; 5,858 |
| Middle and last third over the first, % | 40; 193 | 60; 135 | 73; 196 |
| Lost leases | 0 | **1** | 0 |
| Highest resident size of a source node in each 10 s of the overload, MiB | 1,251, then 1,278 throughout | 1,203 to 1,246 | 1,144 to 1,190 |
| Longest write scheduled 5 s or more after the overload | 1,829 | 530 | 632 |
| Longest such read | **5,387** | 1,202 | **2,182** |
| Time after the overload until a second has no write over 100 ms, s | 11 | 7 | 7 |
| Longest write after that second | 201 | 64 | 156 |
| `max_fault_latency_ms` | 6,620 | 3,545 | 3,432 |
| Lease expiry delay | 14,338 | 4,890 | 12,637 |
| Limits | missed (reads) | met | missed (reads) |

The lost lease had a TTL of 10 s. Its last acknowledged renewal was sent at 19.3 s, and it was lost at 45.9 s, with its client running and reachable.
The cause was not investigated.

The ratio of the thirds passes, but throughput is not level: the middle third is no better than [before flow control](flow-control-scenarios.md#figures-before-flow-control)
(5,275, 2,168 and 934) in two runs, and the first third is lower in all three. Those earlier figures are from one run on another machine.
Recovery takes longer than the target of 3 s. The timeline leaves out the first 5 s after an overload.

## `flow-large-move`, scale 0.2 on 10 cores

The move finished in every run, around the end of the CPU limit, 40 s into the step. No run failed a request, lost a lease, had an election or violated an invariant.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Stolen CPU, % | 0.06 | 0.01 | 0.01 |
| Pace under the limit, from a progress line every 4 s | paused throughout | 34 to 834/s, paused in two samples | 27 to 93/s for 16 s, then paused |
| Clients moved by the last of those samples, of 7,200 | 0 | 3,025 | 1,112 |
| `cutover`, s | 46.9 | 43.6 | 45.1 |
| Longest write under the limit, before the move | 1,732 | 398 | 583 |
| Longest write in the move | 1,953 | 1,131 | 676 |
| Longest read under the limit | **3,781** | 1,049 | 1,044 |
| Limits | missed (reads) | met | met |
