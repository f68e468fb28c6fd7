# The pace of a seed

## Problem

The planned load seeded in 28 to 38 s. By estimate, five times that load needed 72 to 360 s, while its retention lasted 61 s. A seed slowed down from twice the site's baseline latency plus 1 ms.
On a site with a baseline of 2.5 ms its own disk writes exceed that at any rate, so it ran at its minimum.

## Roofline

`BenchmarkSeedStages` times each stage alone. The last two rows are from nodes under load.

| Stage | ms for a page of 1 MiB |
|---|---|
| Read; encode; decode; load | 0.6; 0.6; 0.2; 0.6 |
| Write and sync, five nodes on one disk | 4.5 to 11 |
| A bridge's call for a page, with or without TLS | 4 to 10 |

**Wrong guess:** that one thread's reading or loading bounds a seed, and needs parallel readers. The disk does. The test machine's took about 2 GB at 600 MB/s, and then about 350 MB/s.
Five copies of 1.1 GB therefore take 13 to 14 s, before the catch-up and the verification, and every write's two log syncs queue behind them. With a disk for each node the bridge's serial calls would be next, at 100 to 250 MB/s.

A copy of T seconds leaves a backlog that takes T × w / (c − w) to clear, at w writes and c mirrored changes a second. At the old floor of c = 2w that doubles the seed.

## Changes

1. The latency limit is at least 20 ms, and the full rate is a page in 7 ms instead of 14, or down to 3 ms if the copy would take over 30 s. The rate doubles in a second at most, because the readings trail it by 250 ms.
2. The rate is at least what ends the copy within three quarters of the retention. That gives way from a latency of 250 ms: a broken link costs only a new seed.
3. A node loads one chunk and writes it on two goroutines, while the next one arrives. Its disk's pacer is suspended: it starts at 32 MiB/s, and protects a log that is idle.
   On a shared disk the bridge sees the effect in the primary's latency.
4. A backlog is copied at up to four times the write rate, where that exceeds the usual full rate.
5. The verification hashes ranges of keys on up to four threads, instead of half of one.

## Runs

All processes shared a 32-core AMD EPYC VM and its disk, and each row is one run. `zorvanne-short.yaml --tls` was cut after its first seed, which includes 40,000 clients' handshakes with the target. Only the last two rows have change 5.

| Build; latency limit; page interval | Stolen | Copy, catch-up, whole seed, s | Write p99, longest, ms |
|---|---|---|---|
| Before all changes | 1.2% | 27.1, 5.4, 35.2 | 30, 96 |
| Change 3 with the old pace: twice the baseline; 14 ms | 0.5% | 40.1, 5.3, 47.2 | 36, 132 |
| 15 ms; 3 ms | 9.1% | 35.5, 7.7, 45.7 | 200, 569 |
| 15 ms; 3 ms | 6.6% | 20.3, 2.5, 24.5 | 64, 147 |
| 50 ms; 3 ms | 5.7% | 15.4, 2.2, 21.1 | 114, 224 |
| 50 ms; 7 ms | 0.3% | 15.7, 1.9, 21.1 | 58, 148 |
| 20 ms; 3 ms | 9.9% | 26.9, 3.2, 30.8 | 295, 722 |
| 20 ms; 3 ms | 7.9% | 19.5, 2.6, 27.0 | 161, 343 |

Change 3 gains nothing by itself: at the old pace the copy is at its minimum either way. With a limit of 50 ms the copy runs at the disk's limit, and the mean write rises from 8 to 27 ms when the disk's burst ends.

Every run with 3 ms had 6 to 10% of its CPU time stolen, and no other run did. They were also the first runs on their machines, so I first blamed memory that the host had not backed, but touching 88 GB beforehand did not help.
The rate itself may be the cause: in the last two, the stalls began when it peaked. Since 7 ms was as fast, that became the full rate of a site of this size.
**The chosen pair, 20 ms and 7 ms, was not measured.** No run seeded in 15 s, and none with a new pace kept the longest write at 96 ms. What follows the catch-up took 2 to 3.5 s without change 5, and 0.7 and 4.9 s with it, so its gain is not shown either.

`heavy.yaml` at scale 3 with 64-byte values and 3 ms, where the machine is short of CPU without any migration. The last row also has other changes, which lowered the p99 before the seed from 84 and 101 ms to 52.

| Latency limit | Stolen | Copy, catch-up, whole seed, s | Write p99, longest, ms |
|---|---|---|---|
| 15 ms | 0.1% | 48.2, 51.7, 116.6 | 377, 1,582 |
| 15 ms | 0.1% | 35.4, 36.6, 86.3 | 282, 1,775 |
| 50 ms | 0.2% | 12.4, 3.3, 29.1 | 127, 316 |

The 13 s that remain in the last row are the verification, which led to change 5. With a limit of 15 ms, stalls that the seed had not caused held it at its minimum.

Three runs failed. Scale 3 with the planned values had not ended after 230 s, nor with 64-byte values, 20 ms and 11% stolen after 140 s; neither left any output. At scale 5 with 64-byte values writes waited 2 s when the seed began and 20 s later on, and a source node was killed.
The cause was not traced; the files of the earlier run were still there.

## Left

- The first read of an image scans every key if the history has never been compacted, and finds none: 0.4 s at 2 million keys, 1 to 3 s at 6 to 10 million.
- A leader sends 2.75 kB for each write: four copies of 570 bytes of log, of which 517 are the key and the value. A leaner encoding could save under a tenth. Not returning a write to the follower that forwarded it would save up to a fifth, and needs a change to Raft's messages.

The full rate and the limit were [lowered again](longest-write-in-a-seed.md).
