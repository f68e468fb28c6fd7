# CPU for each message

## Problem

The planned load used 19.5 cores where it could, and had to finish on 12. A server spent 44 µs on a call where an echo loop in C needs 17, and a quarter of a node
was Go's scheduler. A saturated process also read its Raft sockets only every 10 ms.

All figures are from six virtual cores of a host whose speed changed by up to a factor of two within minutes, with under 2% stolen; that was not recorded for the benchmarks of package `wire`, nor for the runs with status calls or a hot key.
Two copies of one build, side by side, differed by up to 17%. Small gains are therefore taken from profiles, and **no run here was at full size**.

## Roofline

A client makes 1.5 calls a second, so no message of a direct client shares a system call or a packet with another.

| For one call | Server | Client |
|---|---|---|
| `sendto`; on loopback it includes the receiver's TCP input | 1, about 14 µs | the same |
| `recvfrom` | 1, 3 to 4 µs | the same |
| its share of `epoll_wait` | 1.5 µs | the same |
| Goroutine wake-ups: needed; before; now | 1; 3; 2 | 1; 2; 1 |
| Bytes allocated in the transport and its mock | 1,030 | 480 |

The kernel's 19 µs on each side is the floor, and only fewer messages lower it. In a nearly saturated node it was 28% of the samples, the scheduler with its
system calls 12%, the codec 6%, allocation 5%, the disk 5% and channels 4%. No function in user space had 2%.

The rest is cache and TLB misses. With thousands of connections each is cold when its message arrives, and the first touch of each object on the path was 0.5 to 1% of the
profile, about 0.5 µs. A call passes about 25 such objects in a client. **Wrong guess:** that goroutine switches were most of the gap to C. Removing one on each side gained at most 12%.

## Workers that go on to the next task

| Option | Outcome |
|---|---|
| The poller's goroutine reads and dispatches | Not built. A reader blocks inside a frame, under a delay fault and when its connection ends, and each such place would need a handoff. |
| A fixed number of workers | Not built: a call blocks for a Raft round. |
| **Workers and one runnable spare** (`wakeup.Pool`) | Chosen. A worker takes task after task. If it blocks, the scheduler runs the spare, which wakes the next spare. Nothing needs to know where a task blocks. |

One type now resumes readers, runs calls and sends updates. It replaced the server's worker pool and a new goroutine for each ready socket and each update.
Renewals, session messages and replication calls have a queue that comes first.

One node and 5,000 library clients shared two cores, with one put for six gets and two watches on each client. Builds in one row ran at the same time. µs of CPU for a call, server and client:

| Calls a second | Before | Pool |
|---|---|---|
| 8,000 | 87, 70 | 94, 74 |
| 8,000; the pool's run was being profiled | 90, 71 | 101, 79 |
| 8,000 | 90, 67 and 99, 75 | 85, 62 |
| 14,000 | 87, 95, and only 10,800 completed | 66, 56 and 69, 57 |
| 14,000 | 61, 51 and 61, 50 | 54, 44 |

It gains about 12% near saturation, where batches are long, and nothing measurable below.

**My mistake:** a woken goroutine runs next on its waker's processor, so a chain of calls that each block and wake a spare kept the Raft loop runnable for 250 to 1,200 ms,
behind up to 4,400 calls. I had considered a yield and left it out, fearing that it would limit intake. A server now yields after 128 calls for each processor. That is four times what
admission starts in a pass, so the backlog still forms in the fair queue. Readers never yield, for the reason in [idle-connections.md](idle-connections.md).

## Sockets between servers

The runtime polls only on an idle processor, or from its monitor every 10 ms. Sockets of Raft, the mirror and the relays now join a second epoll set once a process has many clients.
The runtime watches that set, so an idle process adds no interval, and each poll of the clients includes it, last, so that its reader runs first.

I did not make the client poller wait for an idle processor instead. That would have left the backlog in the kernel's buffers, where admission sees neither its delay nor its groups.

Status calls to one node on two cores that was offered 25,000 requests a second; p50, p90 and p99 in ms:

| Runtime's poller | Second set |
|---|---|
| 0.9, 6.0, 12.4 | 0.6, 1.3, 2.8 |
| 6.5, 10.0, 16.7 | 1.0, 1.9, 9.0 |
| 6.7, 9.2, 14.2 | 1.0, 3.0, 9.2 |

The clients' put p99 was 150, 164 and 171 ms against 78, 264 and 262: what a saturated node does sooner for its peers, it does later for its clients.
With two threads on one core there was no gain (0.6, 2.9, 9.3 against 0.8, 5.0, 15.3), because the wait is then in the kernel's run queue.

One group at 60 times its rate at scale 0.1, with all servers on two cores. The light groups' longest write in ms, in three alternated runs:

| Neither | Yield | Yield and second set |
|---|---|---|
| 2,334, 720, 1,237 | 904, 861, 1,980 | 429, 874, 1,210 |

These runs cannot separate the three. The evidence for the yield is the trace, and a test in which 2,000 tasks passed a runnable goroutine without it.

## Shared writes

A relay connection wrote each request and reply by itself, because its outbox was nearly always idle again before the next one. If other calls are in flight, the first sender now yields
once and then writes what has gathered. There is no timer, and priority and replication calls write at once. `BenchmarkBusyLink`, v1, alternated, µs for a call:

| | Server | Client |
|---|---|---|
| before | 10.9, 10.7, 12.1 | 12.4, 12.7, 14.2 |
| after | 8.4, 7.9, 8.1 | 10.7, 10.5, 11.2 |

A watch event that waits for a reply to share its packet was not built. At 1.5 calls a second it would wait 300 ms to find one a third of the time.

## One processor

A node with `GOMAXPROCS=1`, the default on one core, completed 3,400 to 4,800 requests a second and left its core idle for 45% of the time. A goroutine in `fdatasync` keeps its processor until
the monitor sees it there twice, and a monitor that sleeps for 10 ms never does for syncs of under 1 ms. With two processors on the same core it completed all 14,000. A server now has at least two.
A third on two cores gave 24,900 against 24,500 in one run each, and was not adopted.

## Smaller changes

Each gain is the share that the removed code had in a profile.

| Change | Gain |
|---|---|
| A connection's only call, its reader and its polled socket are stored inline; an idle outbox skips its queue; the poller indexes a slice | about 5% of a client, 3% of a node |
| One channel for each session ends its attempts, not a derived context and a map entry for each call | about 5% of a client |
| No heartbeat ticks without an active session | 200 wake-ups a second on a standby or a bridge; not timed |
| `TCP_THIN_LINEAR_TIMEOUTS` everywhere, and Raft's 20 ms retransmission timeout on the mirror and the relays | not measured under loss here |

`BenchmarkManySessions` has the transport alone, far from saturation, before and after all of this. Alternated, µs for a call:

| | Server, before | after | Client, before | after |
|---|---|---|---|---|
| v1 | 34.9, 35.8, 34.1 | 37.2, 30.3, 28.4 | 33.8, 35.0, 32.9 | 34.2, 27.6, 26.6 |
| v2 | 32.4, 35.4, 31.8 | 34.1, 33.4, 27.0 | 30.5, 32.8, 29.8 | 30.2, 29.9, 23.7 |

That is about a tenth, and still 10 µs above the floor. What remains is the connection's wrappers, two contexts for each call on a node, the router's step after each update, and the codec.
First touches of memory that the hypervisor has not backed took up to 28% of a generator whose heap was growing.

## What still pays

Each mechanism was removed by itself. None could go.

| Mechanism | Measure | With | Without |
|---|---|---|---|
| Parking | client CPU for a call at 8,000 a second, µs; the server's did not differ | 58, 68, 68, 66, 67 | 72, 74, 72, 76 |
| The collector's assist credit | longest write at scale 0.25 with TLS, 45 s, ms | 199, 78, 87 | 320, 283, 400 (1.1% stolen) |
| | assists in a node's cycle; in a generator's, ms | 0; 0 | 19 to 32; 52 to 112 |
| All of `gcpace` but huge pages | the same longest write | 199, 78, 87 | 320, 372 |
| | the source's peak memory; the generators', GiB | 6.0; 2.1 | 5.3; 1.0 |
| The descriptor that interrupts idle marking | the same longest write | 199, 78, 87 | 73, 141 |
| | p99 of a 1 ms sleep during a cycle, five threads, ms | 2.0, 2.0, 2.1 | 20.4, 15.8, 20.4 |
| `GrowStack` before a renewal | share of a generator in stack growth, one run | 3.3% | 4.8% |
| Spread fan-out | put p99 with 5,000 watchers of a key that changes each second, ms | 9.8, 47.9, 19.8 | 28.4, 25.9, 28.5 |
| | write p99 with full-size bursts on six busy cores, ms | 56, 90, 76 | 75, 71, 122 |

The descriptor matters only where processors are idle. The spread has the weakest case; it stays also because the streams of stock clients wake a goroutine each, outside any pool.
Huge pages were not remeasured. Nor were the three older `Gosched` calls, which order work and are not there for throughput: the client's step timer, a full poll, and trimming behind a writer.

## Size

The transport packages (`network`, `gcpace`, `wakeup`, `watch`, `security`, `codec`, `budget`, `fifo`, both wire formats, and the outbox, queues and tables of `mux`) grew from 7,220 to 7,620 lines.
About 110 of those belong to other changes. There are two more tuning constants, `tasksPerProcessor` and `minServerProcessorCount`. The aim of less code was missed.
