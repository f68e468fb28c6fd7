# Other loads on a quiet machine

Fresh 32-core AMD EPYC VMs that ran nothing else, though their hosts did. Times are in ms. Every run with a report kept the invariants and lost no lease. The builds are those of [the seed's changes](longest-write-in-a-seed.md).

## Stock clients with compare-and-swaps

`cutover bench --scenario scenarios/stock-swaps.yaml`, with 8,000 a second.

| Build | Stolen | Longest write; read; staleness | p50; p99 |
|---|---|---|---|
| Before those changes | 15.0% | 211; 201; 131 | 11.7; 70 |
| After | 1.3% | 488; 112; 43 | 6.9; 70 |
| After | 0.4% | 27; 24; 19 | 5.7; 13 |
| After | 0.2% | 22; 31; 13 | 5.4; 12 |

The run with 488 ms logged 21 slow log writes. The source takes 3.7 cores and 9 GiB, the target 4.8 and 10, the three gateways 5.9 and 2, and the generators 4.1 and 2.

With 15,000 a second on the same 20 clients, through the first rollback, and bursts of 22,500:

| Stolen | Longest write; read; staleness | p50; p99 |
|---|---|---|
| 15.7% | 1,090; 1,060; 669 | 34; 528 |
| 4.0% | 423; 427; 332 | 26; 266 |
| 0.1% | 335; 214; 77 | 10.5; 241 |

The last stayed under 50 ms until the burst in sync mode. Then all ten nodes had log writes of up to 170 ms while half of the cores were idle: by arithmetic their logs and checkpoints need 580 MB/s of the one disk.
A run with `--scale 1.875`, which also multiplies the clients and the watches, wrote no figures within 130 s; the cause is unknown.

## Single runs

| Run | Stolen | Result |
|---|---|---|
| `split-ownership.yaml` | 0.1% | Longest write 1,120 and read 1,059; in fault windows 1,611 and 1,659. Its limits hold. |
| `zorvanne-short.yaml` in plaintext under `taskset -c 0-11` | 0.0% | **Longest write 6,142 and read 12,216**, in the first move of all groups. The seed took 85 s, with 1,889. |
| The same through that move, with the final pace and a profiler | 0.0% | **2,654 and 14,103.** The seed took 103 s, with 2,438. No core was idle, and collections of 2.6 to 3.7 s overlapped four of the five longest writes. |
| A source node killed at the planned load with TLS, and started 1 s later | 1.1% | It followed its leader 3.1 s after its start, and had caught up after 4.4 s. |

## Beside etcd

`BenchmarkWrites` as in [the manual](earlier-figures.md#against-etcd), with under 0.1% stolen.

| Highest rate: v2; etcd | Ratio | Cores at 8,000 writes/s | p99 at that rate |
|---|---|---|---|
| 83,700; 28,500 | 2.9 | 3.4; 4.7 | 4.6; 14.1 |
| 73,100; 22,200, with 223 failed writes | 3.3 | 3.4; 4.8 | 5.6; 27.0 |
| 80,300; 25,300 | 3.2 | 3.5; 4.8 | 5.2; 20.8 |
