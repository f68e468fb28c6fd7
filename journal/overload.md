# Overload that did not end

## Problem

A stall of about a second, on a machine with a quarter of its CPU to spare, grew into waits of a minute and lost live leases. Throughput in
that state was 1 to 25% of the offered load, with every core busy. An open-loop backlog should drain at the spare capacity, so something
multiplied the work. The earlier conclusion, that load had to be shed, was wrong: none is shed now either.

## Method

Quarter scale on 6 to 8 cores collapses within a minute, often in the seed and without any fault. Each round took a `perf` profile of all
processes in the collapsed state, and removed what was largest. These are single runs on a shared machine whose speed varied by a factor of two,
so the profiles are the evidence for each change, and the VM runs below for their sum.

| Found in the profile | Share | Change |
|---|---|---|
| Dials and closes: each client gave up a pending dial after 2 to 3 s, and made two a second | 42% of the generators, 25% of the nodes | A pending dial backs off to 4 s. Timeouts grow with the latency of the nodes that do answer. One probe a second (`88c6c62`) |
| Forwarded requests that woke every 100 ms to look for a better bridge or leader | about 5 of 24 cores | They wait for the ranking to change, on the caller's goroutine (`cfc92c7`) |
| Reads forwarded because the mirror was 25 ms behind, at three times the cost | the same requests | A read waits 75 ms, and longer while CPU is scarce (`cfc92c7`) |
| Held replies that woke at every release | not measured | Each waits for its own sequence (`cfc92c7`) |
| `runtime.timers.adjust`: resetting a nearly due timer makes Go scan all of them | 1.8 of 24 cores | The router's timer is reset only if its time changed (`cfc92c7`) |
| Still dials: thousands of runnable dial goroutines delayed the heartbeats of every other client | 40% of the generators | Dials pass a limiter that yields to runnable goroutines. A late timer defers the client's deadlines |
| Hedge timers of old requests, and bridges that reordered nodes whose status was merely slow | 2 of 8 cores | A request past 2 s is checked at half its age. Freshness scales with CPU delay (`8c5b2cc`) |
| A copy of every request after 250 ms of an election, through the other cluster | by reading | A healthy session is hedged after 700 ms (`2489c5b`) |
| Seed and catch-up at full speed while writes took seconds | by reading | They pause for an overloaded primary, for at most 20 s a copy (`2489c5b`) |

The generated fault matrix at scale 0.25, one case on each 8-core VM, which the load keeps about 75% busy:

| Build | Cases | Passed | Waits over 20 s, or no result |
|---|---|---|---|
| the first five rows, and the poller | 12 | 2 | 9 |
| and the next two (`db33dfb`) | 30 | 14 | 2 |
| all (`2489c5b`) | the same 30 | 20 | 0 |
| all | the other 87 | 56 | 6 |

The dial limiter was the step at which a collapse first ended by itself: on 7 cores, waits rose to 10 s in a seed and were back at 90 ms two seconds
later, at 1.5 times the offered rate. It acts only in a process with many clients. A fleet of single clients has its own CPU, and relies on the backoff.

## A poller for client sockets

A saturated Go process polls the network only from its monitor thread: 128 sockets every 10 ms, with the Raft peers among 16,000 clients. An idle one wakes
a thread for each message. Beyond 256 client connections, a process now moves them to an epoll set that one goroutine reads each millisecond. It also skips
the read that would return `EAGAIN`.

**Wrong guess:** that this starvation was the collapse. With the poller alone the collapse was as deep. It was kept for its CPU. Short scenario through
the first promote, full scale, idle 32 cores, alternated (`8e0ceee`):

| Build | Cores of nodes, bridges and generators | Write p99 in sync mode, ms | Longest write, ms |
|---|---|---|---|
| before all of this (`eb0246e`) | collapsed*, 23.8, 23.9 | 47, 50 | 129, 123 |
| without the poller | 23.3, 23.3, 23.3 | 31, 33, 32 | 100, 109, 143 |
| without scaled intervals | 21.4, 21.4, 21.0 | 32, 28, 24 | 120, 205, 155 |
| with both | 21.1, 20.9, 20.7 | 35, 26, 36 | 311, 111, 113 |

\* The host withheld 283 core-seconds. The last three rows also have the changes of `mvcc-layout.md` and `checkpoints.md`.

The poller saves 2.4 cores, and adds up to 1 ms at each end of a request.

## Scaled intervals

The Raft loops cost the same at any load (`raft-loop.md`), so their step now grows, up to sixfold, with the lateness of the process's own sleeps. The table above
shows 0.3 cores for it and no gain in latency, and the promote gap rose from 9 to 11 ms to 12 to 17 ms. It therefore starts only at an average delay of 0.5 ms. Its gain in
saturation was not measured by itself.

Deleting them was tried later (`723ddc5`, reverted in `488d555`). `overload.yaml` ran at scale 0.06, both builds side by side on 5 cores each, swapping cores. Longest write in ms:

| | Whole scenario | First burst only, with the first bursts of those three |
|---|---|---|
| Scaled | 2,400, 1,668, 13,202 | 859, 265, 1,297, 1,254, 849 writes failed, 5,714, 11,671 |
| Fixed | 1,737, 1,750, 9,227 | 553, 1,750, 2,833, 1,358, 13,736, 4,545, 12,841 |

No run had an election or lost a lease, and nine cases of the fault matrix passed with fixed intervals. Stolen CPU was at most 2.1%, but other work kept the load average between
69 and 165 on 32 cores, which explains more than the build does. No difference is shown. The deletion was reverted only because it came too late for a full-size run.

## What went wrong

- The first latency estimate halved with each reply and lasted five times its own length. A client that had been paused for 25 s then took 2.8 s to leave a paused
  node. A normal reply, or 2.5 s, now ends it.
- Sharing liveness among a process's clients would have removed most false detections in a benchmark, and none in a real fleet. It was not built.
- Delaying new sessions on a saturated node was considered and not built: a pending dial causes further dials.

## Left

With a load above the machine's capacity, waits still grow without bound, and a client process that was 10 s late could not renew; [overload-leases.md](overload-leases.md) continues there. On 8 cores at scale 0.25, a 3 s pause of
all fifteen servers had not drained 25 s later, before the last three rows of the first table; that was not repeated.
