# The figures of v0.3.0

The product code is that of `648ddace`. Each comparison ran alternately on one 32-core AMD EPYC VM with 128 GiB, without a warm-up, and every run is listed. Times are in ms.
Every run of this release kept the invariants, and lost no lease.

## The main job against v0.2.0

`cutover bench --scenario scenarios/zorvanne-short.yaml --tls`, straight after the whole test suite had used the machine. No run met the scenario's limits of 100 ms and a p99 of 25 ms.

| Run | Stolen | Longest write; read; staleness | Write with the leader killed | p50; p99 | Gap: promote; rollback | Seed, s | Cores: source; target; generators | GiB: source; target |
|---|---|---|---|---|---|---|---|---|
| v0.3.0 1 | 0.7% | 301; 450; 223 | 163 | 9.8; 165.8 | 17.1; 61.1 | 33 | 6.4; 6.8; 8.5 | 16.1; 15.4 |
| v0.2.0 1 | 0.4% | 131; 153; 99 | 151 | 8.6; 27.5 | 14.3; 7.3 | 33 | 6.5; 7.0; 8.2 | 17.7; 16.3 |
| v0.3.0 2 | 0.6% | 87; 96; 114 | 109 | 8.8; 26.5 | 10.5; 10.5 | 31 | 6.3; 7.0; 8.3 | 15.7; 15.2 |
| v0.2.0 2 | 1.2% | 98; 141; 121 | 109 | 9.2; 28.8 | 11.8; 5.2 | 43 | 6.9; 6.5; 8.1 | 17.8; 16.4 |
| v0.3.0 3 | 2.7% | 137; 323; 182 | 157 | 11.6; 39.3 | 10.6; 8.0 | 40 | 6.3; 6.5; 8.5 | 16.1; 15.2 |
| v0.2.0 3 | 1.1% | 120; 148; 153 | 1,357 | 10.3; 34.6 | 16.1; 8.8 | 40 | 6.7; 6.7; 8.4 | 17.5; 16.5 |

**There is no gain, and a regression is not excluded:** the median is 137 against 120, and two of the three runs lie above v0.2.0's range. With the killed leader included it is 157 against 151.
In run 1, writes took 200 to 300 for seconds after the rollback, while reads took under 100 in that seed and the generators were on time. That fits [a throttled disk](disk-bursts-in-a-seed.md), but the logs were not kept.
The servers take 3% less CPU and 8% less memory, against a target of a third less CPU.

## The main job through gateways

The same with `--gateways 4`, on another such machine and with no other build between the runs. All three are within the required 500 ms, and none met the scenario's limits. The source had a fifth of the direct clients' packets.

| Run | Stolen | Longest write; read; staleness | Write with the leader killed | p50; p99 | Seed, s | Cores: source; target; gateways | Source's packets a second |
|---|---|---|---|---|---|---|---|
| 1 | 0.7% | 453; 466; 425 | 109 | 13.9; 46.1 | 49 | 4.7; 4.4; 6.0 | 50,378 |
| 2 | 0.1% | 141; 144; 179 | 79 | 11.2; 30.4 | 27 | 4.4; 4.7; 6.1 | 57,058 |
| 3 | 0.3% | 99; 118; 114 | 99 | 11.4; 31.6 | 27 | 4.4; 4.6; 6.2 | 58,586 |

An earlier run, on 30 cores beside other work, was stopped in its seed, where a write had taken at least 400 ms.

## Three times the load against v0.2.0

`cutover bench --scenario scenarios/heavy.yaml --scale 3`, without TLS. v0.2.0 got a copy with each `prefix_count` tripled, and 300 s in all. It never finished its first seed.

| Run | Stolen | Longest write; read; staleness | Write with the leader killed | p50; p99 | Seed, s | Cores: source; target; generators | GiB: source; target |
|---|---|---|---|---|---|---|---|
| v0.2.0 1, unchecked | 19.0% | write: 145,090 | | | over 194 | | |
| v0.3.0 1 | 0.1% | 301; 341; 177 | 144 | 10.9; 85 | 107 | 8.7; 5.6; 9.4 | 37.6; 36.5 |
| v0.2.0 2 | 0.8% | 12,424; 14,031; 1,136 | | 39.6; 787 | over 200 | 12.8; 0.9; 11.4 | 54.9; 14.3 |
| v0.3.0 2 | 15.1% | 1,579; 1,745; 1,595 | 554 | 40.9; 227 | 144 | 7.2; 4.3; 7.8 | 42.3; 37.1 |
| v0.2.0 3, unchecked | 14.5% | write: 95,383 | | | over 200 | | |
| v0.3.0 3 | 6.6% | 730; 765; 683 | 236 | 17.5; 110 | 131 | 8.0; 4.8; 8.8 | 38.7; 36.7 |

All three met the limits of 2 s. The unchecked runs' figures are from their progress lines. [Two runs of nearly this build](apply-goroutine.md) failed while a quarter to two thirds of the CPU time was stolen.

## A quarter of the load against the baseline

Both builds ran `660ada7`'s `zorvanne-short.yaml` at `--scale 0.25`, without TLS. All six met its limits.

| Run | Stolen | Longest write; read; staleness | Write with the leader killed | p50; p99 | Seed, s | Cores: source; target; generators | Generators' lateness |
|---|---|---|---|---|---|---|---|
| Baseline 1 | 0.3% | 49; 50; 40 | 395 | 7.1; 14.4 | 8.3 | 4.0; 5.4; 5.6 | 42 |
| v0.3.0 1 | 0.1% | 26; 24; 29 | 43 | 5.0; 10.4 | 6.9 | 3.2; 4.1; 2.2 | 11 |
| Baseline 2 | 0.5% | 47; 49; 32 | 365 | 7.0; 13.2 | 5.8 | 3.9; 5.2; 5.6 | 44 |
| v0.3.0 2 | 0.1% | 27; 28; 26 | 37 | 5.0; 10.1 | 6.7 | 3.2; 4.0; 2.1 | 9 |
| Baseline 3 | 0.2% | 46; 48; 36 | 385 | 6.8; 13.0 | 5.7 | 3.9; 5.2; 5.5 | 45 |
| v0.3.0 3 | 0.0% | 19; 24; 25 | 41 | 4.9; 9.9 | 6.9 | 3.1; 3.9; 2.1 | 9 |

A generator's lateness counts in every wait, so the fall from 47 to 26 may be mostly the generator's. The fall from 385 to 41 is not. Every role takes more memory: the bridges 1.5 GiB against 0.15.

## Unmodified etcd

`cutover bench --scenario scenarios/stock-etcd.yaml --tls`, at 1,030 writes/s. The first four ran on 8 or 10 cores, while the audit and a test suite used the other cores and the same disk.

| Migration | Stolen | Longest write; read |
|---|---|---|
| 3.5 to v2 | 1.0% | 253; 293 |
| 3.4 to 3.7 | 0.3% | 955; 1,128 |
| 3.5 to 3.7 | 0.3% | 1,799; **3,180** |
| 3.5 to 3.7, `stock-etcd-kills.yaml` | 0.3% | 196, and 1,795 in a fault; 369 writes in flight failed |
| 3.5 to 3.7 again, on 20 cores without the audit | 2.3% | 430; 538 |

Shortly before the last fix, on three saturated cores, the longest writes were 661 and 640 from 3.5; 1,370 and **5,354** from 3.4; **8,986, 4,989** and 1,294 to v2; and with kills 1,215 and **34,802**.
