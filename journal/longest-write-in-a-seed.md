# The longest write of a migration on one machine

## Problem

With the [faster seed](seed-pace.md), `zorvanne-short.yaml --tls` had [twice the longest write and p99 of v0.2.0](two-loads-against-v0.2.0.md). `heavy.yaml` at scale 3 had never finished with its own value sizes.

## Method

A scratch build logged each collection, checkpoint, trim, slow log write, slow apply and late timer, while `perf record -a` sampled the machine. For each of the slowest writes a script listed the events that it overlapped, and the symbols
with more CPU time than their mean. The scenario was cut after its first rollback, or its first seed. The machines were fresh 32-core AMD EPYC VMs that ran nothing else, though their hosts did. Each row is one run, and times are in ms.

## Findings

The machine is 80% busy without a seed, so about six cores are spare. A long write is a moment at which background work takes those.

| Cause | Evidence | Change |
|---|---|---|
| Five target nodes [index their seeds](parallel-load.md) at once, on all their threads | The longest write, 267 ms, overlapped 5 cores of sorting and hashing. A standby has no writes, so no reading slowed it. | Indexing and verification get half a thread for each GiB. |
| The copy at 7 ms a page | 550 to 690 MB/s to the disk, and the most slow log writes | 14 ms a page, and a latency limit of 10 ms, for up to 2 GiB |
| Buffers of 1 MiB that grow by `append` | Encoding was 17% of a source node's allocation at five times the load. | The size of a page is estimated first. Its own gain was not measured. |
| The first read of an uncompacted image visits every key | 1.4 cores in the seed's first half second | It is skipped, and no longer appears. |
| A starting node collects twice | 3 to 6 cores of marking, in a write of 39 to 73 ms | It collects once. Its own gain was not measured. |
| Collections in two or more processes at once | In most of the remaining writes over 40 ms, as in v0.2.0 | None |

**Wrong guesses.** I first took the index for the verification, which had also gained threads. The moves and the rollback are not slower: on a quiet host they had 34 and 41 ms, against 57 and 52 in v0.2.0.

## Runs through the rollback

| Build | Stolen | Seed, s | Seed: p99; longest | Move | Rollback | Whole run: p99; longest |
|---|---|---|---|---|---|---|
| Before | 17.9% | 39 | 133; 554 | 213 | 609 | 119; 609 |
| v0.2.0 | 0.5% | 29 | 24; 69 | 57 | 52 | 23; 71 |
| Before | 0.1% | 14 | 66; 267 | 69 | 53 | 33; 267 |
| Paced index | 21.7% | over 70 | 1,884 or more | | | no report in 150 s |
| The same, with call stacks sampled | 12.2% | 47 | 453; 1,316 | 135 | 124 | 628; 1,884 |
| The same | 11.0% | 30 | 176; 302 | 257 | 369 | 182; 369 |
| Paced index, two bridges, fewer rewrites | 1.1% | 21 | 55; 191 | 120 | 107 | 43; 191 |
| The same | 0.1% | 18 | 47; 98 | 34 | 41 | 38; 98 |
| The same, through 4 gateways | 0.6% | 19 | 93; 297 | 283 | 415 | 87; 415 |

Through gateways the machine is short of CPU in every step: the generators' timers were over 12 ms late 763 times, against 40.
Most machines had their stolen time in their first four minutes. Touching 112 GiB beforehand did not help: that machine was the worst.

## Runs of the seed alone

These also have the estimated buffers and the skipped scan.

| Latency limit; page interval; bridges | Stolen | Seed, s | p99; longest in the seed |
|---|---|---|---|
| 20; 7; two | 7.1% | 43 | 259; 644 |
| 20; 7; two | 8.3%, and 50% in that write | 34 | 2,503; 4,337 |
| 20; 7; two | 0.1% | 16 | 35; 92 |
| twice the baseline; 14; two | 0.7% | 25 | 48; 242 |
| 10; 14; two | 0.1% | 23 | 24; 77 |
| 10; 14; two | 0.1% | 23 | 28; 109 |
| 10; 14; two; twice the garbage between collections | 0.6% | 23 | 27; 62 |
| **10; 14; one** | 0.1% | 23 | **18; 40** |
| v0.2.0 | 0.2% | 25 | 18; 57 |

The longest write comes before the seed's duration, so the last setting was chosen, and a seed of 15 s was given up. Twice the garbage cost 10 GiB and showed no gain.
Two bridges each read the whole image. On separate machines one bridge's link carried only 64 MB/s of image to five nodes, so the bridges still divide a seed from 4 GiB on. That gain was not measured here.

## The whole scenario

`cutover bench --scenario scenarios/zorvanne-short.yaml --tls` at v0.2.0 and at `330b1b16`, alternately on one machine, without instrumentation or a warm-up. Every run kept the invariants and lost no lease.

| Run | Stolen | Limits | Longest write; read; staleness | Write in the fault | p50; p99 | Seed, s | Cores: source; target |
|---|---|---|---|---|---|---|---|
| v0.2.0 1 | 6.2% | failed | 479; 640; 441 | 168 | 15.4; 84.7 | 71 | 6.9; 5.8 |
| new 1 | 1.8% | failed | 343; 358; 324 | 149 | 10.1; 51.3 | 35 | 6.1; 6.5 |
| v0.2.0 2 | 0.2% | failed | 140; 161; 130 | 212 | 8.3; 27.6 | 56 | 6.8; 5.7 |
| new 2 | 0.1% | failed: p99 | 86; 96; 116 | 79 | 7.7; 34.2 | 32 | 6.2; 6.6 |
| v0.2.0 3 | 0.3% | failed: p99 | 71; 91; 101 | 81 | 7.7; 25.9 | 55 | 6.7; 5.8 |
| new 3 | 0.0% | passed | 45; 85; 97 | 77 | 6.8; 16.6 | 23 | 6.1; 6.9 |

The new build has the shorter longest write in each pair. Its median p99 is higher, 34 against 28 ms, and it uses as much CPU. The ranges overlap, and the machine became quieter from run to run, which favours the later build of a pair.
So the runs show no regression of the longest write, and no proven gain. v0.2.0 seeded in twice its earlier time here, and both builds' first or second run logged slow log writes.

## Three times the load

Any seed raises the latency of this load beyond its limit, so the copy ran at its minimum. Each second of it left a second of backlog, which costs more CPU than the copy, and holds history in memory and on disk.
A copy now stays four times as fast as the changes, up to a latency of 250 ms.

The preload is history, so the first compaction also made all nodes rewrite a base that freed nothing. A rewrite now needs to free a third of the checkpoint.

| `heavy.yaml --scale 3` | Stolen | Copy; whole seed, s | Longest write; read; staleness | p99 | Least free memory; disk, GiB |
|---|---|---|---|---|---|
| Before | 0.4% | 105; over 180 | no report | | 30; 10 |
| Outpacing the changes | 7.8% | 115; over 180 | no report; a write of 4,228 | | 19; 13 |
| And fewer rewrites, through the rollback | 0.2% | 52; 109 | 682; 838; 536 | 159 | 40; 30 |
| All changes, whole scenario | 2.7% | seed 143 | **2,036; 8,377**; 1,342 | 635 | 29; 15 |
| The same | 0.7% | seed 149 | 993; **2,159**; 704 | 288 | 30; 14 |
| The same | 0.0% | seed 102 | 598; 706; 335 | 122 | 39; 24 |

Those three runs kept the invariants and lost no lease, and only the last met the limits of 2 s. The other two had their longest write in sync mode, where the machine has little CPU to spare.
With the leader killed, the longest write was 553, 295 and 308 ms. The source took 9.2 to 9.8 cores and 38 to 42 GiB, the target 5.8 to 6.1 and 37 to 39, and the generators 8.5 to 9.1 and 8 to 9.

## Left

- A node's profile is flat: 25% is writing to sockets with TLS, 9% reading from them, 7 to 9% applying, and 3% marking. No change here lowers it.
- At five times the load the apply goroutine takes 12.6 µs a write on slower machines: 30% the store, 17% recorded replies, 11% prefetching, 11% decoding, 8% renewals and 6% packing retained changes.
  Moving the decoding elsewhere would gain a tenth at most, and was not built.
- A trim is not paced, and takes a thread for up to 1.4 s at three times the load.
