# The Raft loop

The pacing described here has been replaced by [rounds](raft-rounds.md).

## Problem

Two five-node clusters share one machine and one disk. Each takes 8,000 commands and 40,000 read
barriers a second, spread over its nodes. A loop that reacts to every message runs at the
round-trip rate, and pays for a system call and a wake-up per message and an fsync per entry.
Nothing slow may delay a heartbeat, because an election costs writes 300 ms or more.

## Structure

One goroutine owns a `RawNode` with asynchronous storage writes and does no I/O. An appender does
group commit, an applier drives the state machine, and each peer has two outgoing connections:
one for elections and the heartbeats that prevent them, one for everything else. Checkpoints travel
on a third, pulled by the receiver, so the leader only repeats a small offer and the same code
serves a state machine that asks for a checkpoint.

Followers send commands and read requests to the leader themselves, not through the library. That
lets the leader merge all nodes' commands into one entry and all their reads into one round, and
lets a node hold commands while there is no leader.

## Pacing

`go test ./internal/consensus -run '^$' -bench Load -benchtime 1x` runs ten nodes in one process under
an open-loop Poisson load with 600-byte commands. "Cores" covers all ten nodes and one goroutine per
read. The machine, a 32-core AMD EPYC VM, was shared with other work throughout, so latencies are
noisy. Each row is one 5 s run, at a load average of 12 to 24.

**First design** (commit 350d9f6): a timer each for entries and read rounds, one round in flight,
entries on one connection and all small messages on the other.

| interval | cores | entries/s | read p50 / p99 ms | write p50 / p99 ms |
|---|---|---|---|---|
| none | 11.5 | 4,493 | 1.3 / 8.9 | 4.7 / 12.5 |
| 1 ms | 8.1 | 1,031 | 2.2 / 8.5 | 5.8 / 13.4 |
| 2 ms | 6.5 | 551 | 3.4 / 13.4 | 7.2 / 16.4 |

**Wrong guess:** that one entry and one round a millisecond would be cheap. In the profile, system
calls and futexes were 46% and the library's `Step` 4%. Counting on paper, each follower still
exchanges nine separate messages a millisecond: forward, append, acknowledgement, commit notice, its
acknowledgement, read request, heartbeat, response and read reply.

**Second design:** pace the loop itself with a token bucket. One step takes all input and writes once
to each peer. Reads and acknowledgements share the entries' connection, rounds are pipelined, and
repeated acknowledgements are dropped. Those three were not measured separately; the first row shows
that together they gain nothing without pacing. An idle loop has a burst of 16 steps.

| step / entry interval | cores | entries/s | read p50 / p99 ms | write p50 / p99 ms |
|---|---|---|---|---|
| none | 11.3 | 3,789 | 1.4 / 25.4 | 5.3 / 30.1 |
| 0.5 / 1 ms | 7.9 | 1,060 | 2.4 / 12.5 | 5.3 / 17.1 |
| 1 / 1 ms | 6.5 | 1,044 | 3.7 / 17.7 | 6.0 / 22.0 |
| **1 / 2 ms** | 6.3 | 588 | 2.9 / 9.4 | 5.3 / 12.6 |
| 2 / 2 ms | 4.4 | 540 | 7.7 / 14.9 | 9.5 / 19.9 |

Then three alternating runs each, with the load average between 52 and 145. A starved process
batches by itself, which is why every variant uses fewer cores here.

| variant | cores | read p50 ms | write p50 ms | write p99 ms |
|---|---|---|---|---|
| unpaced | 7.8, 6.9, 5.0 | 2.4, 3.4, 7.2 | 6.7, 7.1, 12.1 | 35, 88, 85 |
| first design, 1 ms | 6.6, 5.8, 5.2 | 2.5, 3.5, 3.0 | 4.7, 6.6, 5.3 | 17, 56, 48 |
| second design, 1 / 2 ms | 4.8, 4.6, 3.8 | 4.1, 4.3, 4.1 | 7.0, 7.7, 7.2 | 20, 40, 40 |

The second design with 1 / 2 ms is the default. It uses about a quarter less CPU than the first and
half the fsyncs, for 1 to 2 ms more at the median. CPU is what a migration runs short of, and its budget is
100 ms. A 2 ms step saves nearly two more cores for 4 to 5 ms; `defaultTuning` is the place to change it.

At 20 writes and 20 reads a second the default adds nothing: read and write medians were 1.1 and
2.5 ms, against 1.1 and 2.6 ms for the unpaced first design.

At 80,000 commands a second per cluster both clusters kept up. With 100-byte commands they used 4.7
cores, with a write p50 of 6.8 ms and p99 of 40 ms. With 600-byte commands the p99 was 121 ms; ten
logs then write 480 MB/s, so the benchmark now shrinks commands at high rates.

## What sharing a connection cost

Forwarded commands used to block their connection when the leader's queue was full. With
acknowledgements behind them, that would stop the commits that drain the queue. The leader now marks
its messages as busy, and followers hold their commands. Reads also wait behind a very large entry
for as long as it takes to send.

## Remaining costs

- The profile is flat: the scheduler 22%, the loop 16%, the appender 14%, socket writers and readers
  12% each. Writing to sockets from the loop would save one wake-up per peer and step; it was not tried.
- A large command is copied twice on the leader's loop, once by the library. Fresh memory cost about
  0.6 ms per MiB here. A 40 MiB command took about 0.7 s through three nodes, including their start, but 11 s in one
  run of six, and under the race detector beside other tests it stalled the process into elections.
- If every disk stalls, the leader stays: no follower is ahead, and an election needs an fsync too.

## Shorter steps, fewer entries

A write waits for about five steps in each cluster, but the CPU goes to messages, and read rounds caused half of those. A leader that defers an entry now defers its read round too,
so both share their messages. Steps can then be short. Full size with TLS, one run each, on one machine; the last two columns are from sync mode.

| Step / entry / confirmation, ms | Read rounds | Read p50, ms | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| 1 / 2 / 1 | each step | 7.5 | 13.0 | 21 |
| 1 / 2 / 3 | with entries | 9.6 | 13.9 | 22 |
| 1 / 2 / 3, scaled only from a delay of 2 ms | with entries | 8.2 | 12.6 | 19 |
| **0.5 / 3 / 3** | with entries | 8.0 | 12.1 | 18 |

The second run had the busiest host. I expected fewer confirmations to save a core; the bridges saved 0.2, and the total did not change. The last row is now the default.
The later scaling was reverted (`156fd1b`): its gain was within the noise, and it also delays the protections against overload.
