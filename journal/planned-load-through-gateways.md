# The planned load through gateways

## Question

Do gateways keep the longest write, read and watch staleness under 500 ms at the planned load with TLS, and how many packets do they take off the voters? The targets were 50 ms and a quarter.

## Method

`cutover bench --scenario scenarios/zorvanne-short.yaml --tls`, with direct clients at `23fd7b8`, and with `--gateways 4` at `87d8662b`. The runs alternated on one 32-core AMD EPYC VM that ran nothing else,
though its host did. The second commit also has the new seed pacing, batched relays and admission order, so only the packets can be credited to the gateways alone.

## Results

Every run kept the invariants and lost no lease, and no client bypassed a gateway. Every run broke the scenario's own limit of 100 ms. Times are in ms, outside the fault window unless named.

| Run | Stolen CPU | Longest write | Read | Staleness | In the fault | Write p50; p99 | Lateness p99; max | First seed |
|---|---|---|---|---|---|---|---|---|
| direct 1 | 7.4% | 1,522 | 1,700 | 1,332 | 488 | 12.6; 243 | 26; 371 | 69 s |
| gateways 1 | 7.9% | **1,680** | **1,749** | **1,866** | 582 | 22.3; 438 | 113; 602 | 23 s |
| direct 2 | 0.1% | 190 | 95 | 105 | 101 | 8.1; 26 | 4; 39 | 50 s |
| gateways 2 | 0.3% | 217 | 220 | 177 | 135 | 12.0; 40 | 9; 116 | 12 s |
| direct 3 | 5.5% | 187 | 259 | 164 | 144 | 10.3; 49 | 8; 92 | 37 s |
| gateways 3 | 0.7% | 347 | 362 | 257 | 215 | 14.1; 53 | 11; 90 | 29 s |

The first direct run also exceeded the retire's timeout of 10 s.

| | Direct | Gateways |
|---|---|---|
| Packets a second on the five source nodes, before the migration | 288,000 to 296,000 | 55,000 to 66,000 |
| On the five target nodes, after the retire | 294,000 | 60,000 to 68,000 |
| Cores of all ten nodes | 12.3 to 12.6 | 8.6 to 9.7 |
| Cores; memory; packets a second of the four gateways | | 5.8 to 5.9; 4.0 to 4.1 GiB; 322,000 to 325,000 |
| Cores of the generators | 7.9 to 8.0 | 7.1 to 7.2 |
| Longest write before the migration | 22 to 37 ms | 28 to 37 ms |

## Reading

- The packets are 19 to 23% of those with direct clients, which meets the target.
- 500 ms holds in the two runs with under 1% of stolen CPU time, and not in the third. 50 ms is met only before the migration starts.
- On one machine, gateways are slower than direct clients. They take 3 cores off the voters and use 6, so the machine averages 23 busy cores of 32. The longest waits fall in the moves and the rollback,
  when both clusters serve, and reads wait as long as writes. That points to the run queue and not to the log, but no profile confirms it.
- What gateways are for, a voter's headroom, needs them on cores of their own. That has not been measured.

## Faults

`cutover matrix --run gateway- --scale 0.01 --parallel 2` ran once at `b2825ba1`, on five cores of a busy machine. All 23 cases kept the invariants, and 22 the limit of 2 s. In `gateway-003` a paused gateway made a write wait 2.5 s,
while a third case and a linter shared those cores and the generator ran 0.5 s late. It was not repeated.

| Fault of one of three gateways, 12 times each | Longest write: median | Highest |
|---|---|---|
| SIGTERM | 133 ms | 232 ms |
| kill | 229 ms | 564 ms |
| partition | 895 ms | 1,431 ms |
| cut off from the nodes only | 898 ms | 1,767 ms |
| pause | 947 ms | 2,467 ms |

## A second look

One traced run through the first promote, with 1.9 cores withheld on average, had these longest writes. It followed the fixes of [the seed's start](stale-notices.md), [the standby dials](standby-connections.md#descriptors)
and [the relay](gateway-relay.md#writes-from-the-read-loop), and did not run the checker. The gateways took about 5.1 cores, against 6.3.

| Step | Longest write, ms | What coincided with it |
|---|---|---|
| Before the migration | 71 | Standby dials. |
| Start of the seed | 145 | Each client gets the topology and two notices. |
| End of the seed | 156 | All target nodes write checkpoints. |
| Move | 286, and otherwise 106 | [One generator's threads shared a CPU](failover-at-peak.md#what-stands-in-the-way). |
| Promote and sync mode | 42 | |

No step has a burst that is the gateways' own. Writes take 25 to 40 ms while nine cores are idle, and 100 ms or more with seven, so the target of 50 ms needs about three cores less or gateways on other machines.
