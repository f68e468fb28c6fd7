# The longest write at full scale

All runs are `scenarios/zorvanne-short.yaml` at scale 1 on an otherwise idle 32-core VM, old and new commits alternated. Times are the longest
write in milliseconds, one figure per run. The host has other tenants, and two runs in which it withheld CPU are marked with *.

## Where the longest write was

After the work in `garbage-collection.md`, `heartbeats.md` and `system-calls.md` (`0252100`), the load fitted in 23 cores, and three moments stood out.

| Moment | Longest write | Cause |
|---|---|---|
| the source is stopped after retire | 687, 412, 305 | 40,000 idle sessions broke at once, and each client dialled all five dead nodes |
| the end of the seed | 187, 119, 108 | the mirror's catch-up and the verification, on top of the load |
| any second in sync mode | up to 85, 66, 149 | not identified; ten nodes collect garbage, so one does every two seconds |

## Retire

Two changes were made independently. The client's backoff on a refusing cluster (`fault-matrix.md`) came first. Then retire was made to wait, for at most
3.6 s, until clients have closed their idle sessions, which they do as their next progress notice reaches them.

| Build | Longest write from the start of retire, outside fault windows |
|---|---|
| neither | 687, 412, 305 |
| backoff only (`fd850d2`) | 106, 45; the third run had collapsed earlier* |
| both (`1758f64`) | 162*, 70, 46 |

The backoff was nearly the whole gain. The wait's own gain is within the noise, and it makes retire take 3.7 s instead of 0.4 s. It was kept
because it also removes the 40,000 resets from the moment at which an operator stops the machines.

## Catch-up after the seed

The guess was that five nodes applying a backlog at full speed starve the primary, so the bridge now pauses while the primary's writes are slow,
as long as the lag still shrinks by a second each second.

| Build | Longest write in the seed | Seed, s |
|---|---|---|
| unthrottled (`fd850d2`) | 262*, 99, 160 | 50*, 26, 27 |
| throttled (`1758f64`) | 1,519*, 98, 143 | 47*, 29, 24 |

No gain can be claimed from these. The spike stayed, so the guess was at best partly right. The next suspects are the first collection on each
target node after the load, and the verification's scan.

## Four or eight threads a server

| Build (the second also throttles the seed less) | Longest write | Write p99 | Seed, s |
|---|---|---|---|
| four (`57e6e76`) | did not finish*, 123, 115 | 44, 36 | 29, 27 |
| eight (`eb3aaa6`) | 228, 159, 170 | 55, 51, 41 | 25, 24, 22 |

Four threads are better while the machine is fast, and collapsed in every set of runs in which the host withheld much CPU. Eight carried the
long scenario on the busier machine, where four had not. Eight became the default: a collapse loses leases, and 50 ms does not.

## The long scenario

One run of `zorvanne-site.yaml` on a busier machine (`ef34350`) had most seconds of sync mode between 30 and 100 ms, and two stalls of 700 to 780 ms.
In the first, reads continued and nobody was elected, which points at an fsync; it came about when the first compaction's history would be trimmed and
the bases rewritten. The second was around the harness's scan of the source and the retire. Neither was investigated.

## Threads again

Once an overload could end (`overload.md`), fewer threads were safe to try. The short scenario through the first promote, around `8c5b2cc`:

| Threads a server | Longest write | Write p99 in the seed | Write p99 in sync mode |
|---|---|---|---|
| four | 305*, 137, 137 | 81*, 47, 34 | 30*, 40, 26 |
| five | 143, 86, 102 | 27, 23, 26 | 24, 24, 25 |
| eight | 127, 238, 134 | 39, 68, 31 | 28, 101, 26 |

Five is now the default on 32 cores. The starred run lost 343 core-seconds to the host and finished, where such runs used to collapse.

## The stall around retire

It came whenever a killed node was restarting, and only single writes were slow: the lease grants of new clients. The node announced the routes that it had
not yet replayed, so a client that reached it first took it for the assigned cluster and waited 0.5 to 0.7 s for an election that was not happening. A node that is
catching up now announces no route. The harness's scan, which had been the suspect, had nothing to do with it.

## The two spikes of a seed

Second by second, the longest write of a seed had two peaks: when the target installs the image, and when it starts to serve. At the second, every node woke all its idle
sessions with a notice, 40,000 messages at once, and since the fix above it did so at the first too. A node now sends 5,000 of those a second. With five threads, the longest write of
the seed went from 143, 86 and 102 ms to 92, 91 and 47 ms. The two sets of runs were not alternated, and the second also lacks the prefaulting.

## The sum

The whole short scenario, alternated. The host withheld 873 core-seconds in the old build's first run, under 30 in its others, and 170 to 350 in each pair of runs of the new one.

| Build | Longest write | Write p99 | With the leader killed | Cores |
|---|---|---|---|---|
| `eb0246e` | did not finish, 155, 669 | 52, 55 | 689, 678 | 23.7, 23.5 |
| `d33354d` | 92, 266, 72 | 26, 48, 21 | 491, 496, 383 | 20.3, 21.7, 20.5 |
| `d33354d` with TLS | 222, 304, 713 | 40, 61, 214 | 578, 508, 1,069 | 22.1, 22.5, 21.6 |

## The stall at 600 s

A second run of `zorvanne-site.yaml` (`0e8c49f`) stalled at the same moment as the first, 603 s after the start, for 1,123 ms. All ten nodes logged a log write of over 200 ms
at once, and no base was being rewritten, so the earlier guess was wrong. This machine's `vm.dirty_expire_centisecs` is 600 s: the generators' history files had never been
synced, so the kernel would then flush ten minutes of them. That fits both runs, but was not observed directly. The history writer now syncs each MiB. The scenario has not been run since.

## Smaller generators

Two pairs of runs on a busy machine suggested that 32 generators with one thread each halve the p99 of 16 with two. That was noise: other work was pinned to four of the cores. One such run with TLS
collapsed, which led to holding handshakes to a quarter of a small process's CPU; that change's own gain was not measured. On the idle machine, alternated, through the first promote (`9023c5f`):

| Generators | Their cores | Their lateness p99, ms | Write p99 in sync mode, ms | Longest write, ms | The same with TLS |
|---|---|---|---|---|---|
| 16, two threads | 8.1, 7.6, 7.6 | 6.7, 4.2, 3.8 | 30, 19, 20 | 120, 68, 74 | 192, 222, 102 |
| 32, one thread | 7.2, 7.2, 7.1 | 8.8, 8.8, 8.8 | 25, 250, 26 | 88, 371, 55 | 158, 109, 101 |

One thread saves half a core and doubles the lateness. Two stay.

## After timely timers, cheaper tables and one mirroring bridge

These are the changes of `garbage-collection.md`, `lease-and-writer-tables.md` and `mirror-throughput.md` together. Each has a gain in a small benchmark there; at full scale only their sum was
timed, and not alternately with the older build.

| Scenario | Longest write before, ms | After | Write p99 before, ms | After |
|---|---|---|---|---|
| short | 92, 266, 72 | 83, 95, 49 | 26, 48, 21 | 24, 19, 18 |
| short with TLS | 222, 304, 713 | 126, 111 | 40, 61, 214 | 30, 31 |
| `etcd-clients` | 598, 142, 135 | 77 | 91, 46, 36 | 22 |

The long scenario then ran three times without the stall at 600 s, with longest writes of 126, 57 and 56 ms. For TLS, the next thing to try is a seed that yields at 25 ms instead of 40, or that
starts copying after the idle sessions are open. [tls.md](tls.md#full-size) has what came of that, and why generators now have four threads.

## After the work on TLS and overload

The short scenario in plaintext gave 69, 157 and 106 ms at `4455943`, which looked like a regression. Alternated with the build before that work, the ranges overlap, and each met its limits once.

| Build | Longest write, ms | Write p99, ms | Write p99 in the seed, ms | Core-seconds withheld |
|---|---|---|---|---|
| `dec6d61` | 123, 103, 58 | 30, 34, 19 | 40, 25, 23 | 60, 39, 5 |
| `4455943` | 65, 105, 57 | 22, 18, 27 | 24, 19, 18 | 49, 8, 8 |

## Runs on busier hosts

32-core VMs, where the planned load takes up to 24 cores or the host withholds CPU time. All runs kept every invariant.

| `cutover bench --scenario scenarios/…` | Commit | Longest write, ms | Write p99, ms | Other figures |
|---|---|---|---|---|
| `zorvanne-site.yaml --tls` | `100d027` | **99,939** | **40,960** | The host withheld 21% of the CPU time. Writes waited 44 s before the first step, and **the seed timed out**. No request failed and no live lease was lost; dead ones expired late. |
| `zorvanne-short.yaml`, three runs alternated with the baseline, which finished none | `2647f86` | **119, 3,138, 386** | **29, 1,778, 106** | The host withheld 3, 7 and 3% of the CPU time. |
| `zorvanne-site.yaml --tls` | `2647f86` | **unbounded** | **unbounded** | The host withheld 10%. **304,282 writes and 1.8 million reads failed**, and dead leases expired late; no live one was lost. |
| `zorvanne-site.yaml --control`, with no migration | `7677086` | 211 | 26 | 770 ms with the leader killed. It is no control for the faster machine, where only the first 60 s are one. |
| `soak.yaml`, beside other work | `c979ddc` | 553 | 63 | 286 million records checked |
