# Threads and system calls on one machine

## Problem

A full-size run has 31 Go processes on 32 virtual cores. Half of their CPU was in the kernel, and about a quarter went to waking, parking and
switching threads. One small socket write costs 15 to 35 µs here, depending on how busy the machine is.

## Raw system calls

`perf stat` counted 69,000 `nanosleep` calls a second. Each ordinary system call in an otherwise idle Go process wakes the runtime's monitor thread,
which then polls every 20 µs. Socket reads and writes never block, so they now use `RawSyscall` inside `syscall.RawConn`. The count fell to 15,000 a second,
measured at 60% of the load and with more threads, so the two figures are not a clean pair. The gain in CPU was not measured by itself.

## Threads per process

60% of the load with no migration, 24 cores, one 10 to 15 s run each:

| Generator threads | Node threads | Huge pages | Generator cores | Source cores | Write p99 | Generator lateness p99 |
|---|---|---|---|---|---|---|
| 4 | 6 | no | 7.99 | 9.37 | 26.9 ms | 6.0 ms |
| 1 | 6 | no | 5.17 | 9.70 | 28.9 ms | 11.5 ms |
| 1 | 3 | no | 5.38 | 8.71 | 24.4 ms | 9.0 ms |
| 1 | 3 | yes | 4.94 | 7.84 | 23.8 ms | 8.0 ms |
| 2 | 4 | yes | 6.66 | 8.52 | 20.6 ms | 4.4 ms |

One thread for each generator is cheapest, and was chosen first. It failed in the next three migrations: a shard ran at 60 to 70% of its thread, and when
a collection met the burst of idle sessions that a seed starts, one fell seconds behind. The last row became the default.

Four threads for a node were also too few. On a busier machine a source node averaged 2.1 cores at full load, and during a seed the longest write was
500 to 1,200 ms several times a minute while the generators were under 60 ms late. With seven threads the same scenario peaked at 152 ms (one run,
and the machine's other load was not controlled). A node now gets a quarter of the cores again.

## Smaller findings

- Each status poll walked every session, which was 8% of a node. Sessions now keep their group's counts up to date.
- Idle sessions were opened within 3 s of the start of a migration: 13,000 connections a second, just as the seed began. They are now spread over 8 s.
- The seed was paced only by the target's disk. It now also pauses when the primary's writes slow down. The first threshold, 20 ms, was
  below the ordinary worst write of a second, so the seed was always throttled, and took 139 s on separate machines. It is now 40 ms.

## Switching variants inside one run

Whole runs differ by more than most changes gain. So a scratch build read its switches from shared memory, and one full-size run with TLS stayed in sync mode while
the variants alternated in random order, for 0.7 to 0.8 s each, 22 to 28 times. The host was busy: the write p50 was 17 to 20 ms. A cell is the mean change against the
unchanged build in the same round, in percent, with its standard error. Two figures are from two runs.

| Variant | Write p50 | Write p99 | The primary's CPU |
|---|---|---|---|
| **`sendto` and `recvfrom` for `write` and `read`** | -4 ± 3, -1 ± 4 | -5 ± 5, +4 ± 7 | -2.3 ± 1.3, -2.9 ± 1.3 |
| a server's reader runs the call itself after parking | -4 ± 3 | +2 ± 6 | -1.7 ± 1.4 |
| a client's reader applies the update itself | 0 ± 3 | +13 ± 9 | 0.0 ± 1.5 |
| a generator reuses its most recently idle worker | +1 ± 4 | +4 ± 7 | -0.2 ± 1.8 |
| those three together | -5 ± 4, -5 ± 3 | -10 ± 9, -9 ± 4 | -0.5 ± 1.5, -2.7 ± 1.1 |
| progress notices every 9 s instead of 3 | 0 ± 2 | -1 ± 5 | -1.5 ± 1.0 |
| all of the above | -4 ± 3 | -3 ± 6 | -2.0 ± 1.4 |
| eight threads for a node instead of five | -2 ± 4 | 0 ± 8 | +3.6 ± 1.2 |
| six threads for a generator instead of four | +4 ± 5 | +5 ± 8 | -0.5 ± 1.7 |
| intervals that never grow | +1 ± 4 | -8 ± 8 | -0.9 ± 1.1 |
| timers aligned to whole milliseconds | +6 ± 4 | -3 ± 7 | +0.5 ± 1.4 |
| each thread restricted to four CPUs | +12 ± 4 | +9 ± 9 | -0.6 ± 1.2 |
| a scheduler slice of 0.5 ms | -1 ± 5 | -8 ± 8 | +0.2 ± 1.4 |

Only the first was kept. It is three lines, and a profile had 0.8 cores between the system call's entry and the socket layer. The three handoffs may gain 5% of the median together, but a call would then run outside the worker pool that owns it.

Profile-guided optimization gained nothing. With every second process of one run built with it, those five generators took 150.1 to 152.2 CPU seconds, and the other five 149.8 to 151.9. The flat profile suggests cache misses, which inlining does not remove.

## Why idle cores do not help

On that host the load took 23 to 24 cores in nearly every variant, with eight idle and 25 threads in run queues. In a scheduler trace, seven of the eight slowest moments had threads that waited 20 to 40 ms again and again on one to three CPUs.
I expected the real-time class to fix that, because it moves a waiting thread to an idle CPU at once. With `SCHED_RR` the same load took 30 cores, and the median of each second's longest write rose from 83 to 102 ms. One CPU for each thread gave 284 ms, and generators in the idle class 949.
Each figure is from two periods of 7 s. The idle time is therefore not spare capacity.
