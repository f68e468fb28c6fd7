# The planned and the heavy load against v0.2.0

## Questions

Have direct clients become slower since v0.2.0 at the planned load? Do gateways keep every wait under 500 ms? At three times the load on few clients, does any write wait over 2 s?

## Method

For each load, the builds alternated on one fresh 32-core AMD EPYC VM with 128 GiB that ran nothing else, though its host did. There was no warm-up, and v0.2.0 (`537afa7`) ran first.
The tables are in the order of the runs. Stolen CPU time is from `/proc/stat`, over the whole command. Latencies are in ms, outside the fault window unless named; three figures are the longest write, read and watch staleness.
Cores are averages over the load, and memory is the sum of the processes' peaks.

## The planned load

`cutover bench --scenario scenarios/zorvanne-short.yaml --tls`, at v0.2.0 and at `03e9c48b`, the latter with direct clients and with `--gateways 4`. Every run kept the invariants and lost no lease.

| Run | Stolen | Limits | Longest | In the fault | Step of the longest write | Write p50; p99 | Seeds, s |
|---|---|---|---|---|---|---|---|
| v0.2.0 1 | 2.6% | failed | 180; 256; 124 | 82; 71; 87 | first seed | 9.6; 35.6 | 57; 2 |
| direct 1 | 0.2% | failed | 121; 145; 141 | 88; 107; 90 | first seed | 8.5; 27.3 | 13; 1 |
| gateways 1 | 0.2% | failed | 348; 371; 398 | 95; 128; 91 | rollback | 12.7; 39.4 | 13; 1 |
| v0.2.0 2 | 0.1% | passed | 48; 56; 93 | 110; 108; 83 | first seed | 6.9; 16.8 | 25; 2 |
| direct 2 | 0.1% | failed | 115; 127; 108 | 61; 60; 86 | last move | 8.0; 25.0 | 13; 1 |
| gateways 2 | 0.0% | failed | 199; 219; 227 | 139; 162; 87 | rollback | 12.7; 39.2 | 18; 1 |
| v0.2.0 3 | 0.1% | passed | 46; 66; 91 | 95; 129; 84 | retire | 6.9; 16.2 | 23; 2 |
| direct 3 | 0.0% | failed | 84; 77; 103 | 74; 73; 85 | first seed | 8.4; 35.1 | 18; under 1 |
| gateways 3 | 0.0% | failed | 260; 257; 219 | 97; 127; 85 | retire | 11.4; 35.6 | 12; under 1 |

The limits that failed are 25 ms for the write p99 and, except in direct 3, 100 ms for a write and a read.

| Range of three runs | v0.2.0 | Direct | Gateways |
|---|---|---|---|
| Source: cores; GiB | 5.9 to 6.7; 16.6 to 19.0 | 5.6 to 5.7; 15.8 to 16.3 | 4.4; 15.0 to 15.5 |
| Target | 6.1 to 6.9; 15.9 to 16.8 | 7.1 to 7.4; 15.2 to 15.3 | 5.0 to 5.2; 14.7 to 14.9 |
| Bridges | 0.8; 1.3 to 1.7 | 0.8; 1.3 to 1.5 | 0.7; 1.4 to 1.6 |
| Gateways | | | 5.8 to 5.9; 3.9 to 4.1 |
| Generators | 7.8 to 8.0; 9.9 to 10.2 | 7.7 to 7.9; 9.7 to 9.9 | 7.5 to 7.6; 9.7 to 10.0 |
| The source's packets a second before the migration | 278,000 to 298,000 | 297,000 to 300,000 | 63,000 to 68,000 |

| Longest write by step | v0.2.0, runs 2 and 3 | Direct | Gateways |
|---|---|---|---|
| Before the migration | 23 to 31 | 21 to 34 | 24 to 30 |
| First seed | 34 to 48 | 84 to 121 | 93 to 191 |
| First move of all groups | 28 to 31 | 45 to 55 | 79 to 124 |
| Rollback | 36 to 37 | 47 to 72 | 132 to 348 |
| Last move | 34 to 37 | 36 to 115 | 67 to 157 |
| Retire | 35 to 46 | 36 to 56 | 172 to 260 |

- **Direct clients are slower than in v0.2.0.** Against its two runs with little stolen time, the longest write outside the fault and the p99 have about doubled, and the scenario's limits no longer hold.
  With the fault window included, the longest write is similar: 84 to 121 ms against 95 to 110.
- The [faster seed](seed-pace.md) is the likely main cause: it takes 13 to 18 s instead of 23 to 25, and has the largest rise. The moves and the rollback are slower too, which the seed does not explain. No run isolated a cause.
- Gateways stayed under 500 ms in all three runs, with 21 to 23% of the source's packets. They meet 50 ms only in some steps. They shared the machine with the nodes, as [before](planned-load-through-gateways.md).

## The heavy load

`cutover bench --scenario FILE --scale 3`, with direct clients and no TLS, at v0.2.0 and at `125f8948`. The file is `scenarios/heavy.yaml` with `value_bytes: {64: 1}` in the keyspace `state`: 6 million keys and 24,000 writes/s on 120 clients, with limits of 2 s.
For v0.2.0 each `prefix_count` was tripled in the file, because its `--scale` leaves that alone.

| Run | Stolen | Longest | In the fault | Step of the longest write | Write p50; p99 | Seeds, s |
|---|---|---|---|---|---|---|
| v0.2.0 1, ended after 230 s | 4.6% | write: 87,490 | not reached | wait after the first promote | | 159 |
| new 1 | 0.4% | 439; 651; 311 | 245; 417; 142 | first seed | 13.1; 120 | 39; 2 |
| new 2 | 0.1% | 537; 591; 506 | 345; 406; 114 | first seed | 10.0; 88 | 27; 2 |
| v0.2.0 2, ended after 180 s | 0.9% | write: 37,321 | not reached | first seed | | over 142 |
| new 3 | 0.1% | 466; 684; 386 | 346; 357; 104 | last move | 12.1; 120 | 31; 5 |

All three new runs kept the invariants and the limits, and lost no lease. v0.2.0 had shorter timeouts and one run fewer, for lack of time. Neither of its runs wrote a report, so they have no verdict,
and their figures are lower bounds from the progress lines. In the first, writes already waited 75 s during the seed.

| New build | Cores | GiB |
|---|---|---|
| Source | 7.1 to 7.7 | 17.3 to 17.7 |
| Target | 7.4 to 8.0 | 14.3 to 14.7 |
| Bridges | 0.6 | 1.6 to 1.8 |
| Generators | 9.2 to 9.3 | 7.3 to 7.6 |

Before the migration the source had 321,000 to 356,000 packets a second, and the longest write was 64 to 85 ms, against 447 and 568 ms in v0.2.0.
The planned value sizes and scale 5 were not run.
