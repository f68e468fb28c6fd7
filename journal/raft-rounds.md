# Rounds instead of timers

This replaces the pacing of [raft-loop.md](raft-loop.md).

## Problem

The loop took a step every 0.5 ms and an entry every 3 ms, two batchers slept, one global stretched all of them, and a promote suspended them.
A write waited 3.5 ms of its 5.9 for timers, and a cluster still sent 19,000 packets a second: each step wrote to each peer, and each direction had its own connection, so TCP acknowledged separately.
Removing the timers had been tried, and cost 45 to 65% more CPU.

## Roofline

With a round trip *r* between nodes and an fsync *f*, for five nodes:

| | Bound | Measured |
|---|---|---|
| Write on the leader; on a follower | r + f; 2r + f | mean bound about 6.4 ms at r = 3, f = 1; p50 7.3 |
| Packets a round | 8, and 180 a second for heartbeats | 11 to 13; some commit notices travel alone, and an idle link has keepalives |
| System calls a round | 8 sends, 8 receives, 5 writes, 5 fsyncs | not counted; Go's reader adds a receive that finds nothing |
| Client's write before the seed, 3 ms everywhere | 3r + f = 10 ms through a follower | |
| The same in sync mode | 10 + 2r through a bridge + r + f on the source = 20 ms | |

The targets of 12 and 22 ms therefore leave 2 ms for all batching, which is why one round in flight is not enough at r = 3.

## Design

`pacing.Window` admits a round when none is in flight. It overlaps rounds by the *shortest* recent duration, one for each quantum, and spaces them by the *average*.
Queueing raises only the average, so a shortage of CPU enlarges the batches and never the window. A follower answers each round once, after its fsync, and adds its commands and read request.

`BenchmarkLoad`: ten nodes in one process on 8 cores, 8,000 writes and 40,000 reads a second for each cluster, alternating, at most 0.2% stolen.

| | Packets/s | Cores | Write p50, ms | Write p99, ms | Read p50, ms |
|---|---|---|---|---|---|
| Loopback, timers | 18,886; 18,963; 18,811 | 3.3; 3.4; 3.6 | 4.4; 4.0; 4.1 | 7.6; 6.6; 7.0 | 3.2; 2.9; 2.9 |
| Loopback, rounds | 8,983; 9,221; 7,437 | 3.3; 3.4; 2.9 | 2.8; 2.7; 3.5 | 5.7; 5.6; 11.1 | 2.8; 2.8; 3.5 |
| 3 ms, timers | 17,008; 17,360; 16,783 | 3.4; 3.5; 3.5 | 8.3; 8.3; 9.1 | 23.5; 12.5; 40.7 | 7.3; 7.2; 7.4 |
| 3 ms, rounds | 7,662; 8,026; 7,955 | 3.2; 3.4; 3.3 | 7.4; 7.3; 7.3 | 26.5; 11.4; 11.5 | 7.4; 7.3; 7.3 |
| Two cores, timers; rounds (one run each) | 8,158; 4,194 | 1.4; 1.2 | 24.3; 7.2 | 56; 20 | 25.3; 8.3 |

Each change by itself, on loopback. The first three rows are single runs with 9 to 16% stolen, so only their packets count.

| Change | Packets/s |
|---|---|
| Before | 16,056 |
| One connection for both directions, written by the loop (`b3f0237`) | 13,688 |
| Rounds, and one answer for each (`ad77fd8`) | 7,469 |
| Only periodic heartbeats on the control link (`8a7d52e`), three pairs on a quiet machine | 10 to 15% fewer for each entry |

## What failed

- **Concurrency alone** (`ad77fd8`). With reads only, a round takes 0.2 ms, and the cluster spent 57,817 packets a second and 4.5 cores where the timers spent 17,354 and 3.0. A fast disk would do the same to writes.
  So rounds start a quantum apart *if work has had to wait* (`0e3641a`): 16,924 packets and 2.0 cores, against 24,918 and 2.6 for the timers on a quiet machine. It is a timer, but a lone caller never meets it.
- **A window without spacing** was rejected on paper: under load its rounds start together and end together, and the wait is that of one round in flight.
- **Confirming reads with a quorum only** was not built. Under any write load the confirmation shares the entry's packets, so it would save nothing there.
- Wrong guess, twice: the benchmark first applied its delay after the start, so the window remembered loopback and stayed at one round; later it counted duplicated descriptors twice, which looked like a regression of 50%.

## Costs

- Reads gain nothing under write load, because a confirmation now waits for the followers' fsync. A slow follower answers without it after two more rounds or a tick.
- Idle CPU is spent on twice as many fsyncs. Five real nodes at 8,000 writes/s use 3.5 cores instead of 2.7 (below), although that pair also differs by admission and the socket workers.
- The code grew. `consensus`, `pacing` and `store/{batcher,proposal,replica}.go` went from 5,177 lines and 72 numeric constants to 5,711 and 77, with the [failure detector](raft-failure-detector.md) and about 110 lines of unrelated work.
  Gone are the step and entry intervals, the burst, the handover duration and the six constants of scaled intervals. The confirmation and renewal intervals remain as quanta.

## Re-proposal fed overload

A stalled node repeats one proposal every 300 ms, and takes a later proposal that was applied as proof that earlier ones were lost. But both copies of the repeated one had the same token, so its *first* copy counted as the latest attempt.
Every proposal in between then looked lost, and each of those repeats did the same. In the test one slow proposal caused 99 repeats. Each attempt now has its own token. An election also repeated every waiting command up to three times, once for each change of state; now once.
`proposalTimeout` only drops commands, and their callers repeat them by the same rule.

## Against etcd

Eight cores for the five nodes and the client, alternating; 0.1 to 1.7% stolen.

| | Highest rate | p50 at 8,000/s, ms | p99 | Cores |
|---|---|---|---|---|
| etcd 3.7.4 | 19,540; 19,469; 20,962 | 15.4; 14.3; 11.8 | 52; 40; 32 | 4.7; 4.8; 4.8 |
| Before | 48,412; 52,511; 51,672 | 5.9; 5.6; 5.8 | 15; 13; 27 | 2.9; 2.7; 2.5 |
| After | 62,415; 52,812; 61,077 | 3.7; 3.5; 3.1 | 13; 12; 18 | 3.5; 3.6; 3.5 |

**3.1 times, not 4.** All eight cores are busy, and Raft's loop, links and log take under 8% of them. Applying on five replicas takes 33%, the client 20%, and 15%, spread over those, is the kernel zeroing new heap pages in this virtual machine.

| Design | Result |
|---|---|
| Collect at a fifth of the garbage, to reuse pages | 56,432 and 54,904 against 70,433 and 53,136: no gain. Not kept. |
| Path hints in the table of replies, and no search for a new sequence | 2.9 to 1.7 µs for each write on each node, which is 5% of the total and within the benchmark's noise. Kept. |
| Smaller nodes in that tree | 2.4 µs. Not kept. |

## The write gap at a promote

**About 10 ms, not 5.** The first write of the new epoch needs three commits in sequence: the epoch change on the target, the write on the target, and its copy on the source. Each takes about 3 ms when ten logs share a disk and 15 processes share 8 cores.
Seven promotes in one run for each variant, at 4,000 writes and 4,000 reads a second, at most 0.1% stolen:

| Variant | Gaps, ms | Source's packets/s |
|---|---|---|
| Rounds | 9.7, 10.2, 10.3, 10.3, 12.8, 14.1, 15.3 | 27,150 |
| A quantum of 0.25 ms | 7.2, 7.6, 9.1, 9.6, 9.9, 10.8, 16.9 | 28,693 |
| Followers answer at once | 8.0, 9.7, 9.8, 9.9, 10.2, 11.2, 12.1 | 35,712 |
| No batching at all | 5.5, 6.2, 9.8, 10.0, 13.2, 20.9, 23.3 | 59,046 |

The build with `SuspendPacing` had 9.1, 8.3 and 12.4 ms in three runs. Proposing a node's held writes directly behind the epoch change would save one commit, but only on the node that receives that change.
That would shorten the gap and not the longest wait, so it was not built.
