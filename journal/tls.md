# TLS: roles in certificates, and handshakes in a herd

## Problem

Every listener needs mutual TLS, and a client must not be able to replicate, fence or promote. Two things stood in the way. The
multiplexer writes from the sender's goroutine without blocking (`TryWrite`), which `crypto/tls` cannot do. And 10,000 clients may
connect at once to nodes whose other clients must not wait 100 ms.

All figures come from 8 cores of a 32-core AMD EPYC virtual machine, shared with other builds and tests at load averages of 70 to 160.
One binary gave 0.71 and 1.10 ms per handshake at different times, so only alternating runs are comparable.

## Identity

A URI in the certificate holds the role, the site and a name: `cutover:node/site-1/source`. The same text is the directory of the
key and the name in the audit log. Our dialers compare identities and not host names, because Raft addresses are not in the plan and a
host name says nothing about a role. Stock etcd clients do verify host names, so server certificates list the plan's hosts as well.

The nodes of a cluster share a certificate, because the plan does not name them. Keys are P-256, which browsers accept as client
certificates; Ed25519 was not measured.

The listener decides who may connect, and the multiplexer checks each call against the role when it reads the header, before a
payload of up to 256 MiB. The identity travels in `RemoteAddr`, so that a later wrapper of the connection cannot turn an
authenticated peer into an unrestricted plaintext one.

## Writing without blocking

After the handshake, the connection under `crypto/tls` only collects records in a pooled buffer. `TryWrite` encrypts, writes what
the kernel takes, and leaves the rest to `Write`. `BenchmarkManySessions`, v2, server CPU per call, three alternating runs:

| Variant | µs per call | Writes per call |
|---|---|---|
| plaintext, before roles and connection counts | 38.2, 37.7, 37.1 | 1.0 |
| plaintext, after | 36.7, 38.8, 38.2 | 1.0 |
| TLS with `TryWrite` | 44.2, 48.9, 47.3 | 1.0 |
| TLS, with a goroutine for each flush | 48.1, 52.3, 46.6 | 1.0 |

Plaintext did not change. I expected `TryWrite` to gain much more than about 2 µs, which is near the noise; on saturated cores a new
goroutine wakes no idle thread, and I could not measure on idle ones. It stays, also because a batch of several records takes one system
call. Dynamic record sizing is off for the same reason, without a measurement of its own.

The server held 32 KiB per connection against 12 KiB in plaintext, and the client only 14 KiB. The server's handshake ran on the
goroutine that then reads the connection, and grew its stack. With a goroutine of its own it is 26 KiB.

## Handshake cost

CPU of both ends together, in one process over a pipe, five alternating rounds of 250. Each row changes one thing from the first.

| Variant | µs per handshake |
|---|---|
| X25519, verified certificates cached | 830, 810, 818, 828, 484 |
| no cache | 945, 1042, 1066, 1056, 764 |
| Go's default, X25519 with ML-KEM | 1135, 1156, 1225, 1212, 1077 |
| P-256 key exchange (**chosen** for our dialers) | 698, 719, 704, 482, 647 |

I had assumed that X25519 was the cheapest; in Go on amd64, P-256 was cheaper in four rounds of five. Servers accept both. The benchmark
figures in the other sections were taken with X25519. Session tickets are off: a herd goes to nodes that it has never met, so it has no
ticket. My attempt to measure resumption did not finish, so there is no figure.

## A herd

`BenchmarkCallDuringHerd`: 10,000 dials at once to one server, while one established session calls every millisecond. Both processes
have 4 processors, and the latency includes the client's own delays. A limit on whole handshakes would let a few silent peers block
everyone, so a handshake holds a slot only between a read and the next read or write.

| Handshakes computing at once | Herd connected in (s) | p99 of the calls (ms) | Longest call (ms) |
|---|---|---|---|
| no limit | 8.9, 6.5, 8.1 | 2444, 2159, 3265 | the same |
| half the processors | 10.5, 9.2, 8.6 | 40, 28, 24 | 707, 598, 296 |
| a quarter (**chosen**) | 11.3, 10.7, 10.5 | 16, 18, 14 | 249, 244, 221 |
| plaintext, for comparison | 1.6, 1.8, 1.3 | 653, 814, 526 | the same |

The first queue was first in, first out, with started handshakes ahead of new ones. A profiled run then failed on the 10 s timeout.
The client library gives a dial 5 s, and once the queue is longer than that, such a queue works only for clients that have left. With
redials after 5 s, in three alternating runs:

| Queue | Herd connected in (s) | p99 (ms) | Longest call (ms) |
|---|---|---|---|
| oldest first | failed after 10 attempts, 12.3, 17.1 | -, 9, 20 | -, 443, 323 |
| newest first (**chosen**) | 37.7, 12.2, 14.4 | 143, 16, 25 | 692, 729, 603 |

The first pair ran beside a race-detector test. Newest first has the worse longest call, and I did not find out why. I chose it because
it cannot collapse, and because a bridge that redials during a herd is served at once.

## A small scale on a busy machine

At scale 0.01 the scenario kept every invariant. Two runs of `herd-unpaced.yaml` at scale 0.02, at a load average
above 150, missed the latency limits by many seconds; in one the generator itself ran 30 s late and lost leases. A third, at a load
average of about 60 and with P-256, passed with a longest write of 209 ms.

## Full size

The worst phase was the seed, in which 40,000 clients opened their idle sessions. Each had already dialled the target at its start, to find
its route, and had dropped that session. It now keeps a session on a cluster without data. The handshakes thus happen when clients start, which in a benchmark is before the timed load.
A client that started before the target still dials during the seed.

The runs below are the short scenario through the first promote, with TLS, on 32 cores, with the variants in rotation. Each process logged its collections, late timers and slow log writes, which were then matched with the longest writes.
A cell is the longest write and the write p99 in ms, then the core-seconds that the host withheld. That last figure predicts the result as well as the variant does, and two runs each prove little.

| Variant | Runs | Kept |
|---|---|---|
| before | 116, 34 (16); 214, 48 (50) | |
| keep the first session | 263, 54 (41); 117, 30 (14) | yes |
| and fewer collections of small heaps | 161, 40 (12); 78, 23 (8) | yes; all processes together take 6 GiB more |
| that, and four threads only while a generator collects | 48, 20 (4); 125, 26 (24) | no |
| instead, 10 generators of four threads | 117, 33 (43); 73, 27 (28) | yes |

The first two runs, 263 and 161 ms, were on a new machine. The kept session has no clear gain in these figures; its evidence is the profile, in which the dials and handshakes took about three cores of a seed at scale 0.7.
Before the third row, a bridge collected every 4 s and a target node about fifteen times in a seed.

The fourth row looked best, and later gave 155 (4), 344 (47) and 100 ms (7). Generators with two threads stalled for up to 200 ms whenever nodes collected during a catch-up or a move.
Presumably the kernel shares a saturated machine by thread. The last two rows were then alternated while the host happened to be very busy, both with still fewer collections and with proposals encoded in one allocation:

| Generators | Runs |
|---|---|
| 10 of four threads | 304, 71 (125); 376, 129 (1,252); 239, 78 (768) |
| 16 of two threads | 14,089, 6,029 (1,928); 1,137, 443 (1,793); 525, 114 (606) |

That change improves the measurement, not the product. These were tried on top of the fourth row, and dropped:

| Variant | Runs | Verdict |
|---|---|---|
| a scheduler slice of 0.3 ms, by `sched_setattr` | 268, 32 (23); 238, 27 (8) | worse, if anything |
| seed and catch-up yield from 20 and 30 ms | 110, 29 (35); 102, 26 (4) | no clear gain, and catch-up fell as low as 75,000 changes/s |
| both | 371, 53 (196); 65, 24 (2); 105, 23 (5) | the same |
| generators without huge pages, through the move, under `perf` | 159, 51 (21); 162, 43 (15) | 0.8 cores more |
| generators' heaps faulted in at the start, likewise | 206, 39 (35); 90, 27 (8) | no gain; page faults were a wrong guess |
| up to 2 GiB of garbage on a node | the second table | about 5 GiB more; the host's noise hid any gain |

Appending a mirrored batch to an empty slice was 9% of a target node's allocation in a seed. `Format.Marshal` replaces that; its gain in latency was not measured.

With the kept changes, `zorvanne-site.yaml --tls` still missed: 149 ms and a p99 of 27.5 (261). Seven of its 790 seconds had a write over 100 ms outside the fault window: three in the seed, three in the move and one in sync mode.
The median write was 12.7 ms, which leaves the p99 little room. Next to try: fewer paced steps in a sync write, and one goroutine for each connection, since a node's collection scans every stack.

## A second pass

Three changes have their own entries: [parked connections](idle-connections.md), [a spread fan-out](watch-fan-out.md#spreading-a-large-fan-out) and [shorter Raft steps](raft-loop.md#shorter-steps-fewer-entries).
The seed was then the worst phase. Its slowest writes met the catch-up, which takes four more cores on the target, together with a notice to every idle session.
The catch-up now runs at 88,000 changes/s instead of 103,000, and that notice waits for the next heartbeat. The two were not timed separately.

These runs end after the seed. A cell is the longest write and the seed's write p99 in ms, then the core-seconds withheld. The two tables are from different machines.

| Variant | Runs | Kept |
|---|---|---|
| the changes above | 141, 60 (147); 39, 22 (1); 132, 44 (1) | |
| without a random phase for each client's renewals | 52, 22 (3); 67, 22 (1) | yes: the phase levelled a ripple of 30% in the renewals, for no gain (`3b298e1`, reverted) |
| `sched_yield` after every 64 applied versions | 115, 36 (75); 46, 21 (2) | no |
| the seed yields from 5 ms instead of 40 | 137, 38 (54); 43, 19 (13) | yes, from 10 ms; a seed takes 18 to 24 s, or 40 s and more on a slow host |

| Variant | Runs | Kept |
|---|---|---|
| the result | 1,679, 807 (153); 75, 23 (30) | |
| polls 2 ms apart | 77, 28 (118); 662, 284 (135) | no |
| generators with two threads | 6,464, 5,030 (382); 63, 21 (2) | no |

Pinning each pair of nodes to four cores was worse at scale 0.7: a p99 of 69 and 52 ms against 37 and 40.

A scheduler trace of a seed shows why a quarter of the machine can be idle during a slow write. Over half of all wake-ups went to a busy CPU, and on average 23 threads
were waiting in run queues. Most waited behind short tasks, which is why yielding gains little.

`zorvanne-site.yaml --tls` at `156fd1b` missed twice. On one machine it had 298 ms and a p99 of 29; writes took 236 ms before the first step, although the host withheld little.
On another it had a p99 of 22 and at most 41 ms in every step of the migration, but 209 ms in the ten minutes of sync mode.
There 1,148 writes exceeded the limit and only 35 reads, which suggests the disk. A third run, at `2647f86`, sampled the disk to find out, but its host withheld a tenth of the CPU time. Waits reached 6 s
before the seed, and later requests failed. The older build was not run on that host, so it is unknown whether it would have done better.

## A third pass

The stall in sync mode was most likely [the writeback of the build's output](writeback.md). Of [the variants tried for CPU](system-calls.md#switching-variants-inside-one-run), one was kept.
These are all the runs of `zorvanne-site.yaml --tls` at `100d027`, in order. The last was on another machine. The disk's and the CPUs' counters were sampled every 20 ms.

| Longest write, ms | Write p99, ms | Core-seconds withheld | During the longest write |
|---|---|---|---|
| 50 | 16.7 | 15 | Nothing unusual. Every limit was met. |
| 124 | 18.8 | 13 | A device write took 10 ms, against an average of 0.2. It was at the end of the seed's catch-up, with 367 MB/s and five discards. |
| 152 | 30.6 | 336 | The host withheld 5.8 cores, and 5.0 and 8.6 during the other two moments over 100 ms. |
| 99,939 | 40,960 | 2,388 in 351 s | The host withheld seven cores on average. The load exceeded the rest before the first step, and the seed timed out. |

In the second run the device also stalled 16 s later, at 65 MB/s and with no discard, so the host's disk was slow in that half minute. Our own I/O probably made it worse.
Next to try: delete no spare segment during a catch-up, and pace the catch-up by the standby's log syncs as well as by the primary's writes.

`etcd-clients.yaml` missed its p99 of 25 ms in all three runs at that commit, and had 21.8 ms in one run at `e246bac`. The two builds were not alternated, so a regression is not excluded.

## Database size

etcd compares its file size with the quota before it proposes, and raises an alarm. Here the check runs at apply, after deduplication,
so a retry gets its recorded reply. That needs a size that all replicas agree on, and the bytes in memory are not one: each node
trims history in its own time. Each event now records the history bytes before it, so the history after the compaction revision is one
subtraction. While the bytes in memory are under the limit, a write skips even that. A flag for the limit would make replicas diverge if
it differed, so the proposing node writes its value into the log entry.
