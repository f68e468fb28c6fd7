# The rising resident size of v1 nodes

## Problem

In the 30-minute soak, the largest v1 node had 7.1, 7.0, 7.2 and 7.6 GiB in the last four five-minute windows. v2 had 6.6, 6.5, 6.6 and 6.8.
Six compactions were too few to tell a leak from a slow approach to a bound.

## Method

`scenarios/soak.yaml` with `compaction_interval_s: 30` and `client_lifetime_s: 360`, at `--scale 0.15 --cores 8` on eight cores of a busy machine.
Every 5 s, each node's `RssAnon`, `RssFile`, metrics and directory size were read, and every minute its heap profile. A cell is the highest value of any node of
that version in two minutes, in MiB. Keys and history peaked at 204 to 220 MiB in each window. There was one run of each build.

## Cause

| Before, minutes | 0-2 | 2-4 | 4-6 | 6-8 | 8-10 |
|---|---|---|---|---|---|
| v1 resident | 745 | 850 | 897 | 886 | 944 |
| v1 `RssAnon` | 724 | 810 | 832 | 815 | 841 |
| **v1 `RssFile`** | 38 | 55 | 68 | 94 | 118 |
| v1 `chunks.db` | 359 | 445 | 464 | 464 | 464 |
| v2 `RssAnon` | 696 | 783 | 788 | 828 | 803 |
| v2 `RssFile`, which is the binary | 21 | 21 | 21 | 21 | 21 |

Tests ran on the same cores from the fifth minute, and writes waited over a minute. The run was stopped in the eleventh, unchecked.

**The heap does not leak. bbolt's mapping grew**, by about 10 MiB a minute. Deleting a chunk reads its first page through the mapping. That page stays mapped, and
`POSIX_FADV_DONTNEED` skips mapped pages, so it stays resident when a later chunk overwrites it. Chunks start at other offsets each time, so the only bound is the file's size.
A restart or a checkpoint transfer reads every chunk through the mapping at once. The pages are clean, so the kernel could have reclaimed them.

**Wrong guess: the slabs leak.** The first heap profiles showed `mvcc` slabs growing on both versions, from about 200 MiB to 260 in four minutes. That is dead records
reaching their bound of a quarter of the retained bytes, which takes about eight compactions. In the second run, three nodes' slabs stayed between 232 and 271 MiB from
minute 4 to 19. The rest of the live heap is mostly the Raft log's tail, which is limited to 96 MiB.

## Options

| Option | Verdict |
|---|---|
| `MADV_DONTNEED` on the whole mapping after each transaction | Kept. With nothing mapped it takes 35 to 39 µs on a file of 2 GiB. |
| The same on the range that a transaction used | Not built: the kernel also maps neighboring pages, and bbolt does not say which it touched. |
| Read chunks only with `pread` | Not built: deletions and the check at open would still use the mapping. |

2,000 chunks of 1 MiB, three alternated runs each:

| | Before | After |
|---|---|---|
| Resident after reading all, MiB | 2,062 | 0 |
| Write a chunk, ms | 3.6 to 4.8 | 4.1 to 5.0 |
| Read one from the device, ms | 1.1 to 1.2 | 1.2 to 1.6 |
| Read one from the page cache after a restart, ms | 0.59 to 0.78 | 0.82 to 1.01 |
| Delete one, ms | 1.7 to 1.9 | 1.4 to 2.3 |

A restart reads each chunk twice, so by these figures it takes about 0.4 s longer for each GiB.

## Result

| After, minutes | 0-2 | 2-4 | 4-6 | 6-8 | 8-10 | 10-12 | 12-14 | 14-16 | 16-18 | 18-20 |
|---|---|---|---|---|---|---|---|---|---|---|
| v1 resident | 720 | 796 | 803 | 738 | 734 | 775 | 771 | 769 | 768 | 788 |
| v1 `RssFile` | 21 | 21 | 21 | 21 | 21 | 21 | 21 | 21 | 21 | 21 |
| v1 heap, with garbage | 550 | 622 | 650 | 579 | 541 | 597 | 611 | 621 | 599 | 605 |
| v1 directory | 457 | 540 | 552 | 553 | 553 | 553 | 553 | 562 | 562 | 562 |
| v2 resident | 665 | 721 | 740 | 688 | 702 | 721 | 715 | 720 | 716 | 723 |
| v2 directory | 401 | 486 | 434 | 484 | 492 | 472 | 466 | 476 | 479 | 474 |

That run had 40 compactions and passed its invariants and limits. Goroutines and descriptors were level. Only the fall in `RssFile` is this change's gain:
the first run's larger `RssAnon` shows on v2 too.

The full-scale soak was not repeated, and did not record `RssFile`. That the mapping explains its gap of 0.5 to 0.8 GiB between the versions is an inference.
Its six compactions were also too few for the slabs to reach their bound, so both versions may level off somewhat above its last window.
