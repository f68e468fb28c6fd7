# Where the time of the main job goes

## Method

`cutover bench --scenario scenarios/zorvanne-short.yaml --tls --dir run --report run.json` at full size: 2,000,000 keys, 40,000 clients and 8,000 writes a second.
A "machine" is a process, since all 25 share one 32-core AMD EPYC VM and its disk. [The wide load](wide-load.md) has separate machines. Beside the run:

- `perf record -a -g -F 29 -k realtime` sampled every core. A stack counts as sending if it has a socket or poller function, as disk if it has a file system function, as memory if it is in a page fault or the collector, and as scheduling if it is in a futex or Go's scheduler.
- Each thread's `/proc/PID/task/*/schedstat` gave its time in the run queue, and `/proc/diskstats` the disk's load, once a second.
- Every process's `/metrics` was read twice a second, for fsync times, request times and the clients on each cluster. The nodes' logs give the time at which each changed its role.

The kernel's per-thread block I/O delay was also recorded, and discarded: it reported 52 blocked threads in processes that have fewer.

## First table, at `b7bb8a53`

One run, with 1.0% of the CPU time stolen. Other commands used 2.8 cores during its first 10 s, and a few in the rollback. The invariants held, and no lease was lost.

| | Measured | Limit | How the limit was counted |
|---|---|---|---|
| **Longest write** | **156 ms**; 106 ms from the seed on | 5 ms | A write that meets a handover: the epoch's commit, and then two fsyncs of 0.5 ms in sequence, with about 18 hops of 0.2 ms between processes |
| Typical write; slowest 1% | 6.8 ms; 33 ms | 2 ms; 4 ms | One fsync and 6 hops; in sync mode two and 12 |
| Typical read; slowest 1% | 6.5 ms; 27 ms | 1.2 ms | 6 hops |
| All steps, without the scripted waits | 70 s | 17 s | 5.8 GB to one disk at the 690 MB/s that it has reached is 8.4 s. 120,000 moves of a client at 0.7 ms of CPU each, on the 10 idle cores, are 8.4 s. |

| Phase | Who finishes | 50% | 90% | Last | Write: typical; slowest 1%; longest, ms | Why the last were last |
|---|---|---|---|---|---|---|
| Before the seed | | | | | 5.6; 65; 156 | Page faults on the source (0.9 cores), stolen time and the other commands coincided. |
| Seed: copy | 5 target nodes | 23.3 s | 23.3 s | 23.3 s | 9.4; 37; 84 for the whole seed | All wait for one commit. The copy is paced to keep writes short. |
| Seed: catch-up | 5 target nodes | 27.1 s | 27.2 s | 27.2 s | | One log feeds all. Verification ends at 28.5 s. |
| Move of one group | 10,000 clients | 1.5 s | 2.5 s | 4.3 s | 5.2; 31; 59 | A fault: the scenario pauses 50 clients, and the step waits for them until its grace period ends. |
| Move of three groups | 30,000 clients | 4.1 s | 7.2 s | 8.0 s | 6.8; 27; 78 | Pacing at 4,000 clients a second, so there is no tail. |
| Promote | 10 nodes | 13 ms | 17 ms | 18 ms | 11; 23; 25 | The target applies the epoch one mirror round after the source. |
| Sync mode | | | | | 7.5; 15; 33 | |
| Rollback: handover | 10 nodes | 11 ms | 13 ms | 13 ms | | The same, in reverse. |
| Rollback: move | 40,000 clients | 5.5 s | 9.6 s | 10.6 s | 8.1; 20; 106 | Pacing. The longest write fell in a second with 0.8 cores stolen. |
| Second move | 40,000 clients | 5.5 s | 9.5 s | 10.5 s | 6.5; 15; 27 | Pacing. |
| Retire | 10 nodes | 0.52 s | 0.56 s | 4.2 s | 4.2; 13; 35 | A fault: the killed leader was still loading its data. |

Cores, up to the 90% mark of each phase, summed over a role's processes. The last column counts threads that were runnable and not running.

| Phase | Role | Computing | Sending | Disk | Memory | Scheduling | In the run queue |
|---|---|---|---|---|---|---|---|
| Seed | source | 4.8 | 1.8 | 0.2 | 0.5 | 0.7 | 4.2 |
| | target | 2.1 | 0.4 | 0.3 | 1.4 | 0.4 | 3.2 |
| | bridges | 0.3 | 0.2 | 0 | 0.1 | 0.1 | 0.7 |
| | generators | 5.2 | 1.4 | 0 | 0.3 | 1.2 | 6.4 |
| Moves | source | 4.3 | 1.5 | 0.4 | 0.2 | 0.7 | 4.0 |
| | target | 3.4 | 1.1 | 0.2 | 0.6 | 0.8 | 3.9 |
| | bridges | 0.5 | 0.2 | 0 | 0 | 0.2 | 1.0 |
| | generators | 4.6 | 1.1 | 0 | 0.3 | 1.0 | 4.4 |
| Sync mode | source | 1.7 | 0.4 | 0.3 | 0.1 | 0.8 | 2.3 |
| | target | 5.2 | 1.9 | 0.4 | 0.3 | 1.1 | 3.0 |
| | bridges | 0.4 | 0.2 | 0 | 0 | 0.2 | 0.7 |
| | generators | 4.1 | 1.0 | 0 | 0.2 | 1.1 | 2.6 |

| Phase | Idle cores | Disk: MB/s; busy | Mean fsync, ms: primary; standby | Mean write inside a node, ms |
|---|---|---|---|---|
| Seed | 10.1 | 309; 72% | 1.4; 8.6 | 8.5 |
| Moves | 10.4 | 146; 70% | 0.6; 0.6 | 3.4 on the primary; 6.0 relayed |
| Sync mode | 11.9 | 146; 67% | 0.5; 0.5 | 5.4 |

## What it says

- **No phase has a tail of slow machines.** The nodes of a cluster finish together, and the two long tails are the scenario's own faults. The steps take four times their limit by choice: the seed and the moves are paced.
- **A write mostly waits.** Its fsyncs are a tenth to a fifth of its time. The rest is the round in flight, and the run queue: 14 threads were runnable and waiting while 10 cores were idle.
  Work arrives in bursts, one for each Raft round, and each burst wakes threads in several processes at once.
- **The longest write is 30 times its limit, and is not a step of the protocol.** A handover costs 25 ms at most. The eight slowest seconds each had a collection, 0.6 to 1.3 cores in page faults, or over half a core stolen.

## Second table, at `648ddace`

After the [batches of reads](batches-of-direct-clients.md) and the [cheaper apply](apply-goroutine.md). One run, **on 30 cores, while a test suite used the other two and the disk**, with 1.8% of the CPU time stolen and 13% in the first 10 s.
So it is slower than [the three runs on the idle machine](figures-v0.3.0.md), and the two tables do not measure the changes' gain. The invariants held, and no lease was lost.

The longest write took **347 ms** against the limit of 5, the typical one 12.7 and the slowest 1% 75. A read took 11.9 and 81. The steps took 91 s against 17.

| Phase | 50% | 90% | Last | Write: typical; slowest 1%; longest, ms | Why the last were last |
|---|---|---|---|---|---|
| Seed: copy | 37.2 s | 37.2 s | 37.2 s | 13; 87; 223 | One commit. Writes were over the seed's latency limit, so it slowed down. |
| Seed: catch-up | 46.1 s | 46.2 s | 46.2 s | | One log |
| Move of one group | 1.6 s | 2.6 s | 3.9 s | 13; 115; 296 | The paused clients |
| Move of three groups | 4.4 s | 7.2 s | 8.1 s | 16; 87; 222 | Pacing |
| Promote | 13 ms | 14 ms | 14 ms | 28; 54; 58 | One mirror round |
| Sync mode | | | | 14; 35; 70 | |
| Rollback: handover | 13 ms | 20 ms | 23 ms | | One mirror round |
| Rollback: move | 5.4 s | 9.5 s | 10.5 s | 15; 62; 148 | Pacing |
| Retire | 0.51 s | 0.57 s | 2.3 s | 8; 34; 95 | The killed leader. The longest write of the run fell in the 20 s between the second promote and the retire. |

| Cores of all roles | Computing | Sending | Disk | Memory | Scheduling | Idle, of 32 | Disk: MB/s; busy | Primary's mean fsync, ms |
|---|---|---|---|---|---|---|---|---|
| Seed | 13.1 | 4.1 | 0.5 | 1.8 | 2.1 | 7.8 | 238; 59% | 1.4 |
| Moves | 14.2 | 4.1 | 0.4 | 0.8 | 2.2 | 7.7 | 142; 63% | 1.2 |
| Sync mode | 12.8 | 3.8 | 0.5 | 0.8 | 2.6 | 8.9 | 137; 67% | 0.9 |

The run queue's counters gave about 85 waiting threads here, and 14 over 10 s for processes that existed for under a second of them. That is not credible, so **treat the first table's 14 threads as unconfirmed** too.

## What stood in the way of v0.3.0

The aim of twice the limit is missed by far: the median longest write on the idle machine is 137 ms, 27 times the limit.

1. **The load leaves a quarter of the machine idle, and its generators take 8 of the cores.** At a quarter of the load the same build's longest write is 19 to 27 ms. Two cores fewer and a neighbour on the disk doubled the typical write.
   The profile is flat, and [prefetching a connection's objects](cold-connections.md) was tried and reverted.
2. **Ten logs share one disk,** which [stalls them together](disk-bursts-in-a-seed.md) for 10 to 200 ms when it is throttled. In three such runs, 57 of 71, 34 of 49 and 46 of 59 slow intervals had a log stall.
3. **Stolen CPU time** moves the result more than any change of the code did: 301, 730 and 1,579 ms at three times the load, with 0.1, 6.6 and 15% stolen.

[At five times the load](apply-goroutine.md) the apply goroutine takes 15.8 µs for each write, and [on 12 cores](twelve-cores.md) the client processes overload first.

## Third table, before the work on v0.4.0's speed

`zorvanne-short-early-target.yaml --tls`, whose target runs before the clients start, on an idle 32-core Xeon VM at 2.8 GHz. The latencies are from one checked run, with 0.2% of the CPU time stolen; the invariants held, and no lease was lost.
The cores and the marks are from a second run through the first move, with 3% stolen. That build wrote [counters for each 100 ms](stale-notices.md#method) while `perf` sampled the machine.

| | Measured | Limit, counted as in the first table |
|---|---|---|
| **Longest write** | **1,853 ms**; 125 ms outside the seed | 5 ms |
| Typical write; slowest 1% | 7.2 ms; 115 ms | 2 ms; 4 ms |
| Typical read; slowest 1% | 6.8 ms; 123 ms | 1.2 ms |
| All steps, without the scripted waits | 74 s | 17 s |

| Phase | Who finishes | 50% | 90% | Last | Write: typical; slowest 1%; longest, ms | Why the last were last |
|---|---|---|---|---|---|---|
| Before the seed | | | | | 4.9; 11; 25 | |
| Seed: copy | 5 target nodes | 29.2 s | 29.2 s | 29.2 s | 7.2; 331; 1,853 for the whole seed | One commit. Every write over 60 ms of the checked run's seed fell in its first 3 s. |
| Move of one group | 10,000 clients | 1.4 s | 2.4 s | 4.4 s | 10; 44; 125 | The scenario pauses 50 clients. |
| Move of three groups | 30,000 clients | | | 7.9 s | 10; 26; 69 | Pacing |
| Sync mode | | | | | 9.4; 23; 45 | |
| Rollback | 40,000 clients | | | 10.5 s | 7.6; 20; 39 | Pacing |
| Leader killed | | | | | 11; 19; 123 | |

| Phase | Role | Computing | Sending | Disk | Memory | Scheduling | Idle cores of the machine |
|---|---|---|---|---|---|---|---|
| Before the seed | source | 6.0 | 2.0 | 0.4 | 0.6 | 1.1 | 12.1 |
| | generators | 5.2 | 1.3 | 0.1 | 0.3 | 1.2 | |
| Seed | source | 6.3 | 2.1 | 0.3 | 0.5 | 0.6 | 8.5 |
| | target | 1.7 | 0.2 | 0.2 | 0.9 | 0.3 | |
| | bridges | 0.4 | 0.2 | 0 | 0.1 | 0.1 | |
| | generators | 5.7 | 1.4 | 0 | 0.3 | 1.0 | |

So the longest write was a fault of coordination, not of capacity: [clients left healthy nodes](stale-notices.md). Everything below 125 ms is the machine being three quarters busy.

## Fourth table, after it

The same scenario and machine, after [the fix of that stall](stale-notices.md), [cheaper clients](steady-clients.md) and [the second pass over the apply goroutine](apply-second-pass.md).
One checked run with the counters and `perf`, and **5.6% of the CPU time stolen**, so it is slower than [the alternated runs](figures-v0.4.0.md). The invariants held, and no lease was lost.

| | Measured | Limit, counted as in the first table |
|---|---|---|
| **Longest write** | **105 ms**; 109 ms with the leader killed | 5 ms |
| Typical write; slowest 1% | 10 ms; 42 ms | 2 ms; 4 ms |
| Typical read; slowest 1% | 9.4 ms; 41 ms | 1.2 ms |
| All steps, without the scripted waits | 81 s | 17 s |

| Phase | Who finishes | 50% | 90% | Last | Write: typical; slowest 1%; longest, ms | Stolen | Why the last were last |
|---|---|---|---|---|---|---|---|
| Before the seed | | | | | 5.6; 14; 33 | 4.4% | |
| Seed: copy and index | 5 target nodes | 28.7 s | 28.7 s | 28.7 s | 9.7; 34; 91 for the whole seed | 6.6% | One commit. The catch-up and the verification end at 38.8 s. |
| Move of one group | 10,000 clients | 1.3 s | 2.3 s | 4.1 s | 8.0; 19; 47 | 1.2% | The scenario pauses 50 clients. |
| Move of three groups | 30,000 clients | 4.1 s | 7.1 s | 8.0 s | 12; 30; 64 | 2.2% | Pacing |
| Promote | 10 nodes | 11 ms | 15 ms | 15 ms | 14; 28; 32 | 1.1% | One mirror round |
| Sync mode | | | | | 14; 47; 78 | 6.1% | |
| Rollback: handover | 10 nodes | 34 ms | 43 ms | 44 ms | | | One mirror round |
| Rollback: move | 40,000 clients | 5.5 s | 9.6 s | 10.6 s | 15; 56; 101 | 10.5% | Pacing |
| Second move | 40,000 clients | 5.3 s | 9.4 s | 10.5 s | 10; 27; 64 | 2.0% | Pacing |
| Retire | 10 nodes | 0.53 s | 0.57 s | 2.1 s | 6.3; 24; 105 | 2.5% | The killed leader was loading its data. |

Cores, in the first 90% of each phase:

| Phase | Role | Computing | Sending | Disk | Memory | Scheduling | Idle; stolen, of the machine |
|---|---|---|---|---|---|---|---|
| Seed | source | 5.5 | 2.1 | 0.3 | 0.5 | 0.7 | 10.0; 2.2 |
| | target | 1.4 | 0.2 | 0.2 | 1.0 | 0.3 | |
| | bridges | 0.4 | 0.2 | 0 | 0 | 0.1 | |
| | generators | 4.7 | 1.4 | 0.1 | 0.2 | 1.0 | |
| Move of three groups | source | 4.1 | 1.2 | 0.3 | 0 | 0.6 | 9.7; 0.8 |
| | target | 3.8 | 1.5 | 0.3 | 0.4 | 0.5 | |
| | bridges | 0.5 | 0.2 | 0 | 0 | 0.2 | |
| | generators | 5.2 | 1.5 | 0.1 | 0.2 | 0.9 | |
| Sync mode | source | 1.7 | 0.4 | 0.2 | 0.2 | 0.6 | 10.4; 1.6 |
| | target | 5.3 | 2.1 | 0.4 | 0.4 | 0.7 | |
| | bridges | 0.4 | 0.2 | 0 | 0 | 0.2 | |
| | generators | 4.7 | 1.3 | 0.1 | 0.1 | 1.1 | |

## What stands in the way

The longest write is still over ten times its limit, and no single step causes it any longer.

1. **The job takes 20 to 21 cores, against 22 before.** Its packets are [near their minimum](steady-clients.md#counts-and-limit), and the rest of the profile is flat. So the target of 14 cores is far away, and [12 cores still collapse](overload-feedback.md).
2. **The host and the kernel's scheduler.** In this run's intervals of 100 ms, the median longest write was 20 ms with under half a core stolen, 29 ms with 2 to 5, and 43 ms with more. Single threads wait 60 to 100 ms in a run queue beside idle cores,
   because the kernel [leaves a process's threads on one CPU](failover-at-peak.md#what-stands-in-the-way).
3. **Ten logs share one disk.** The killed leader's restart raised both clusters' syncs to 53 and 64 ms. In another run every log, the orchestrators' too, stalled for 0.5 to 0.8 s in sync mode, for no cause visible inside the machine, and a write took 854 ms.
4. **Collections** raise that median from 22 ms to 26 on the source, 29 on the target and 32 in a generator.
5. **A retire closes 30,000 idle sessions a second** for half a second, because the news of it travels with every event. This run's longest write fell there. Spreading those closes over 2 s in the library is the next thing to try.
