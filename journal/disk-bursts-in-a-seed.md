# Disk bursts in a seed

## Problem

The main job's longest write [falls in the seed](longest-write-in-a-seed.md). The suspects were garbage collections, page faults, checkpoints and the seed's CPU time.

## Cause

All ten nodes share one disk on the 32-core VM. In five of seven runs with little stolen CPU time, the disk was throttled to 200 to 350 MB/s after about 2 GB, 5 s into the seed.
All five source logs then stalled together for 10 to 90 ms, and once for 197.

| Intervals of 100 ms with a write over 35 ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Of those with a log stall | 57 of 71 | 34 of 49 | 46 of 59 |
| Of those with no traced event | 3 of 153 | 3 of 128 | 16 of 172 |

Garbage collection was mostly a wrong guess. In the two unthrottled runs, 2 of 12 and 4 of 11 intervals with overlapping collections had such a write, of 35 to 60 ms.

## Options

A microbenchmark had five logs, and five writers of 1 MiB every 14 ms.

| Writers | A quorum's sync, p99 and maximum in ms |
|---|---|
| None | 0.9, 1 |
| All at once | 3.8, 5 |
| Staggered | 1.4, 2 |
| In pieces of 256 KiB | 2.1, 3 |
| Staggered, in pieces | 1.0, 2 |
| All at once, disk throttled | 17, 28 |
| Staggered, disk throttled | 30, 53 |

- **Kept:** the bridge staggers the five copies of a page (b3f08310). That does not help a throttled disk. Pieces were not adopted.
- **Kept, with no gain shown:** it sends a backlog's batch in four parts (35322b24).
- **Kept, a bug fix:** the seed's minimum rate was four times the write rate of the last 30 s, which included the preload. For 11 s the seed ignored the latency, and then still wrote 220 MB/s.
  The minimum now applies only while the copy is not ahead of the retained changes (d2d9937b). A unit test shows the fix; no run shows a shorter longest write.
- **Reverted:** slowing the seed when most nodes' log writes stall (089aadd6). The stalls leave the mean write within the seed's limit, so the signal is plausible, but both of its runs had too much stolen time to judge it.

## Every run

`zorvanne-short.yaml --tls`, in builds with tracing, cut short after the seed, the moves or the rollback. Only rows between two blank rows ran together.

| Build | Stolen | Seed, s | Write p99 in the seed, ms | Longest write in the seed, ms |
|---|---|---|---|---|
| a34a6fec | 1.0% | 41 | 48 | 95 |
| | | | | |
| Not staggered | 11 to 13% | 34 | 96 | 262 |
| Staggered | 11 to 13% | 44 | 48 | 160 |
| Staggered, in pieces | 11 to 13% | 35 | 78 | 277 |
| | | | | |
| Staggered, with [less work for apply](apply-goroutine.md) | 0.9%, 0.2%, 0.1% | 37, 23, 27 | 36, 18, 35 | 104, 39, 70 |
| | | | | |
| Batches in four parts | 2.8%, 0.3% | 39, 41 | 51, 130 | 109, 234 |
| Whole batches | not recorded, 0.2% | 33, 23 | 39, 21 | 109, 62 |
| | | | | |
| d2d9937b | 15 cores, 3.5% | stopped, 39 | none, 45 | 7,000, 151 |
| d2d9937b and 089aadd6 | 14 cores, 10.6% | stopped, 59 | none, 238 | 3,800, 740 |

The spread between runs of one build exceeds every difference between builds. The two runs with batches in parts were no better than the two without.

## What stands in the way

A seed writes 5.8 GB to the shared disk. At 350 MB/s that takes 16 s, above the target of 15 s, and any rate near it stalls the source's logs.
The generators' TLS handshakes also take 2.2 cores for 16 s. Resolving a gain of tens of milliseconds needs separate disks, or many more runs.
