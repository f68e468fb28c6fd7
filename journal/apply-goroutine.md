# Less work for the apply goroutine

## Problem

At five times the planned load the apply goroutine [was saturated](wide-load.md#heavy), at 18 µs a write. At three times the load on one machine, writes and reads waited for over 2 s.

## Where the time went

`heavy.yaml --scale 3` on one 32-core EPYC VM, at a34a6fec, with `perf` running. The source used 10.7 cores and 44 GiB, the target 4.4 and 37, and the generators 8.7 and 16.

| The source's five nodes during the copy | Cores |
|---|---|
| Client requests, at 42 µs each | 5.0 |
| Apply, at 18 µs a write | 2.17 |
| of which execution, recorded replies, decoding, renewals, prefetch | 0.64, 0.42, 0.25, 0.20, 0.16 |
| Checkpoints | 0.69 |
| Garbage collection | 0.6 |

On the whole machine, page faults took 1.5 to 2 cores, and trims of the history up to 3.4.

At this scale the apply goroutine was not the limit: it used 0.43 of a core on each node. Reads queued for 42 to 54 s while 5 to 8 cores were idle.
[Batches of reads](batches-of-direct-clients.md) address that.

## Changes

The microbenchmarks ran alternately on shared cores, so their noise is large.

| Change | Before | After |
|---|---|---|
| Replies in a list (53825bfc), ns a put | 4,888, 5,312, 4,968, 4,614, 5,086, 5,067, 5,015 | 3,873, 3,727, 3,973, 3,116, 3,693, 4,343, 4,247 |
| The same, cores of the source | 0.42 | 0.16 |
| Reused execution state (bbbbb7d7), ns a put | 3,116 to 4,343, as above | 3,488, 3,589, 2,824, 3,143, 3,117, 3,567 |
| The same, bytes a put | 2,160 | 1,409 |
| The codec skips zero fields (2e94e29f), ns a put | 2,824 to 3,589, as above | 3,825, 4,208, 3,128, 4,116, 3,161, 3,443: no gain |
| The same, median µs to encode 1,000 changes, v1 and v2 | 446, 338 | 331, 257 |
| Trims prefetch, and use half of a thread (f6b16609), ns a put | 2,047, 1,546, 1,937 | 1,427, 1,842, 1,787: within the noise |
| The same, cores in sync mode, source and target | 1.22, 0.84 | 0.40, 0.47 |
| Sort by abbreviated keys (4908bc9b), ms to load a checkpoint | 1,606, 1,579, 1,498, 1,492, 1,636, 1,879 | 1,385, 1,564, 1,591, 1,510, 1,416, 1,593: within the noise |
| Message buffers pooled by size (d463e652) | 4.2 of 51 GB allocated | not among the largest allocators |

The prefetch for batched reads and relayed writes (4bbc7bf1) was not measured alone. With all changes, a write took 15.8 µs on the source, and 13.0 instead of 13.7 on a target in sync mode.

### Recorded replies

A writer with several writes in flight paid for two B-trees: one of all earlier replies, and one by age for the [budget](recorded-replies.md).

- Each writer now has a sorted slice. [That was rejected earlier](apply-prefetch.md) because checkpoints share the table. A slice is copied at its first change after a capture, which is once in several seconds.
  A write that arrives k positions out of order moves k elements; the budget bounds k at 390,000.
- The index by age is needed only at the budget's limit. It is built at a quarter of the limit and dropped at a sixteenth, so an ordinary load never has one.

## Every run at scale 3

Times are in ms. The builds had tracing added, and the first two runs ended after the rollback. The stolen CPU time differs too much to attribute a gain to one change.

| Build | Stolen | Longest write | Longest read | Write p99 | Seed |
|---|---|---|---|---|---|
| a34a6fec | 6.3% | 6,961, with failed requests | over 42,000 | 3,351 | 186 s |
| These changes, and reads batched for each connection | 10.5% | 1,572 | 2,009 | 416 | 137 s |
| These changes, and reads batched for each node | 1.5% | 864 | 873 | 97 | 114 s |
| The same with d2d9937b and 089aadd6 | 7 to 20 cores | 36,000; stopped, unchecked | | | timed out |
| The same | 30.8% | 35,000, with failed requests; invariants held | | | timed out at 200 s |

Only the third run met the limits. It used 23.6 cores, so the load does not fit once the host takes a third of the 32. No run separates that cause from the last two commits.

## What stands in the way

At scale 5, for 10 s without a migration and with 0.3% stolen, the longest write took 3,965 ms and the longest read 5,191.
The source used 12.8 cores and 46 GiB, and the generators 12.3 cores. The target and the bridges do not fit beside them on 32 cores.

The apply goroutine then used about 0.55 of a core, at 13 to 15 µs a write. With warm caches a put takes 3.3 µs; the rest is cache misses, spread evenly over the profile.
Decoding is 14% of it, so a pipeline for decoding was not built. Scale 5 on separate machines was not measured again.
