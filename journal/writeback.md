# Other programs' dirty pages

## Problem

A run of `zorvanne-site.yaml --tls` on a quiet host stayed under 41 ms in every step of the migration, and took 209 ms once in the ten minutes of sync mode.
1,148 writes exceeded the limit and only 35 reads, which pointed at the disk.

## Wrong guesses

I suspected the base rewrites after a compaction, and the discards of deleted chunks. Two full-size runs with 420 s of sync mode and a compaction every 150 s sampled
the device's counters every 20 ms, and the kernel stack of each node thread that stayed blocked. Their longest writes in sync mode were 43 and 66 ms, so neither rewrites nor discards stall by themselves.

During the 66 ms write, the device took 1,387 MB/s against an average of 151. That was about ten minutes after the binary had been built, and this machine's `vm.dirty_expire_centisecs` is 600 s.
[The history files](full-scale.md#the-stall-at-600-s) had caused the same kind of stall. Syncing them had fixed one source, not the kind.

## Evidence

| Experiment | Longest write, ms |
|---|---|
| Full size on a busy host, 2 s with 700 MiB of a copied build cache dirty, three times | 72, 109, 59 |
| The next 2 s, in which `sync` writes them | 496, 498, 431 |
| Scale 0.1 for 660 s, straight after a build with an empty cache, which left 328 MiB dirty | 92 |
| The same with the change below | 46 |

The last two rows are one run each. In the first of them, the three slowest moments were at 583, 588 and 599 s. The device took 400 to 1,300 MB/s in each, against an average of 17, and the dirty pages fell to 37 MiB.
The 209 ms run recorded no such counters, so that it had this cause is an inference.

## Options

| Option | Verdict |
|---|---|
| Tell users to run `sync` after building | Not enough: the default would still measure the compiler's output. |
| `syncfs` before every run | Not built. Tests run several small benchmarks beside a compiler, and each would stall the others. |
| **`syncfs` before a run whose write limit is under 1 s** | Chosen. It precedes the start of the processes, and removes none of the product's own I/O. |

A node cannot protect its log from another program's writeback, so the runbook asks for a disk without other bulk writers. On separate machines a stall must hit a majority to delay a write.
