# Garbage collection with 16,000 goroutines

## Problem

At full load, with no migration, the longest write was 400 to 550 ms about every ten seconds. `GODEBUG=gctrace=1` put a collection on some
node at each spike: 230 ms of wall time with 1,085 ms of *assist* time against 442 ms of background marking. Every thread of the node was marking.

## Attempts

All figures are from full-scale runs on a shared 32-core machine, one run each, with a live heap of 1.5 GB.

| Change | Assist time per cycle | Verdict |
|---|---|---|
| none | 730 to 1,090 ms | |
| start each cycle early, with the runtime's own goal five times the live heap | 580 to 2,200 ms | no gain |
| 1.5 GiB of untouched global data | 2 to 17 ms | kept |

The first guess was that the pacer starts too late and makes the program pay. A distant goal should then remove the assists, and did not.
The runtime's source shows why. Each goroutine starts a cycle with no credit, and its first allocation costs at least 64 KiB of marking
(`gcOverAssistWork`), however distant the goal. It can take that from the background workers' credit, but they earn only about as much
as there is to scan, enough for a few thousand goroutines. A node wakes 10,000 different connection goroutines a second.

Three remedies were considered:

- **No goroutine per connection.** An event loop would also remove the stack scans, but it does not fit `net.Conn`, TLS or the fault injection.
- **Replace a connection's goroutine after each message during a cycle.** An exiting goroutine returns its credit. It would touch every read loop.
- **Give the workers credit at the start of the cycle.** Global variables are marked first and earn their size in credit. A struct with one pointer
  and 1.5 GiB of padding is skipped through its pointer mask, never touched, and supplies 24,000 goroutines.

The last is four lines. It costs 16 MiB for that mask and about 10 ms of CPU a cycle. If a later runtime changes the rule, the variable becomes
useless, not harmful. The runtime counts it as live data, which would delay its own cycles by gigabytes, so `gcpace` starts them itself, when garbage is
40 to 70% of the live heap. The share is random so that a cluster's nodes do not collect together.

## Huge pages

Profiles were flat, with time spread over first touches of cold memory. With transparent huge pages in `madvise` mode, Go's heap gets none.
Advising a large allocation and freeing it leaves the advice on the address range that the runtime uses next.

| 60% of full load, 24 cores, one run each | Source cores | Generator cores |
|---|---|---|
| 4 KiB pages | 8.71 | 5.38 |
| huge pages | 7.84 | 4.94 |

Switching the whole machine to `always` gave a similar 12% at full load. The price is that one fault on memory that the hypervisor has not
backed took up to 10 ms in a microbenchmark, against 1 ms.

The first version allocated that range with `make`, which clears it if any page had been used. A process could then spend many seconds, and
gigabytes, on starting. It now allocates through `strings.Builder`, which does not clear.

## Faulting pages in ahead of the heap

Clearing fresh huge pages was 0.5 cores on the five target nodes, mostly under the applier, because the hypervisor must back each page first. A goroutine then kept
64 MiB beyond the heap resident with `MADV_POPULATE_WRITE` (`f13dc67`). Full scale, three alternated runs each:

| Build | Write p99 in the seed, ms | Longest write, ms | Peak memory of all processes, GiB |
|---|---|---|---|
| with | 39, 68, 31 | 127, 238, 134 | 35.1, 35.5, 34.7 |
| without | 27, 27, 31 | 148, 112, 144 | 33.8, 33.2, 33.6 |

It gained nothing, and was reverted. The 238 ms run had 71 slow log writes, so the disk was probably its cause.

## Timers during a collection

With the assists gone, a node's collection still took 150 ms every 20 s, and a write passes through about four processes, so some 3% of writes met one. The runtime's `pollWork`
shows why that mattered: a processor with nothing to do marks until a goroutine is runnable or the network is ready, and never looks at timers. The Raft loop, the socket poller and the
load's arrivals all run on timers, so each of their 1 ms steps could take a whole time slice.

Idle marking cannot be switched off. A goroutine that spins on `Gosched` would displace it, at the price of those cores and a cycle four times as long; that was not built. While `gcpace`
collects, it now reads a `timerfd` that fires every 0.5 ms, which counts as network readiness. `go test -bench Sleep -benchtime 10x -cpu 1,2,5 ./internal/gcpace`, one run on a busy machine:

| Threads | p99 of a 1 ms sleep during `runtime.GC`, ms | With the descriptor | A cycle, ms: without, with |
|---|---|---|---|
| 1 | 20.6 | 1.9 | 59, 66 |
| 2 | 29.2 | 9.2 | 97, 114 |
| 5 | 20.9 | 2.0 | 56, 60 |

## Less garbage on a large heap

Keys and values are in slabs that the collector does not scan, so a cycle costs the same with 1 GiB of them as with 3. Allowing garbage in proportion to them took a v2 node to 6.9 GiB for 3.1 GiB
of data. Beyond 1.5 GiB, only a fifth of the live heap now counts.

## Fewer cycles on a small heap

A bridge with 20 MiB of live data collected every 4 s, and each cycle stops the process twice. A cycle now also waits 24 to 42 s, unless the garbage reaches 0.4 to 0.7 GiB.
[tls.md](tls.md#full-size) has the runs.

## Occupying the idle processors

In one full-size run in sync mode, 4.3% of the writes that overlapped a source node's collection took over 50 ms, against 0.2% of those that overlapped none. I guessed that idle marking was the cause, because it makes every thread
compete for a CPU. Goroutines that sleep in a raw system call and then yield keep a processor from marking, at little CPU. Collections were forced in random order, eight for each cell, which has the median longest write and the median cycle in ms.
Without a collection the longest write was 33 ms.

| Process | No such goroutine | Two |
|---|---|---|
| the busiest source node | 52, 215 | 50, 353 |
| the least busy source node | 39, 193 | 39, 265 |
| the busiest target node | 45, 273 | 56, 448 |

They only lengthen the cycle, and were dropped. A forced collection costs 5 to 20 ms. The natural ones may look worse because the bursts of allocation that start them, such as a checkpoint, also take CPU.
