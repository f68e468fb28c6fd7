# A busy leader is not a dead one

## Problem

Overloads caused elections, each of which repeated every waiting proposal. Raft's timeout was a fixed 300 to 600 ms, and a connection was closed after 1 s of wall time, also if it was the reader that had been late.

## The detector

While there is a leader, Raft's clock no longer runs. Each peer has a detector whose timeout is four times its longest recent silence, from 300 ms to 1 s, counted in the loop's own ticks. A follower that suspects its leader starts the ranked
[failover](leader-failover.md), so the wait has no random part: a paused or cut-off leader was replaced after 330 to 370 ms in the fault matrix. A leader that suspects a majority steps down at once.
Stretching Raft's ticks instead would also have stretched the heartbeats.

## That was not enough

`flow-greedy-group` at scale 0.2 on 8 cores still had one election in each of two runs (3.8 and 3.7% stolen). I expected the runtime's network poller to be the cause. Runtime traces showed the loop itself **runnable for 250 to 1,200 ms**, behind 400 to 4,100 goroutines.
A preempted goroutine goes to the global queue, which a processor looks at once in 61 runs while its own queue has work. The loop is preempted often, because a write to a peer wakes a process that takes its core. No history predicts the first such delay.

| Option | Verdict |
|---|---|
| A dedicated thread | It needs a processor after each system call, and waits in the same queue. |
| Any goroutine runs the loop's step under a mutex | A preempted holder blocks all of them. Not built. |
| **Keepalives from `time.AfterFunc`** | A timer's goroutine runs next on its processor, and each check has a new one. It names the term, so a leader that has stepped down still falls silent. The next run had no election, with 44 reports of a late loop. |
| **Bounding the calls that start in one pass through the run queue** | The cause of the delay. It was done in the worker pool. With both, that scenario logged no late loop at all. |

With both, one run each: no election in `flow-greedy-group` (0.4% stolen), `flow-large-move` (0.7%; 34 reports of a late loop) or `zorvanne-short` on 3 cores (0.3%; the generator fell a minute behind and the run failed).

## Lost packets

The kernel here has no `netem`, so `BenchmarkLoad` attaches a socket filter that drops segments at random. There was no election in any run, but a loss at the tail of a burst cost TCP's minimum timeout of 200 ms. Linux 6.15 lets a socket lower that.
Write p50 and p99 in ms at 8,000 writes and 40,000 reads a second, one run each:

| | 1% lost | 10% lost | Stolen |
|---|---|---|---|
| Before | 4.4, 169 | 226, 1,353 | 0.1% |
| One connection for both directions | 11.3, 194 | 205, 1,244 | 16% |
| That, and a minimum timeout of 20 ms | 8.9, 21 | 12.0, 84 | 12% |
| That, and rounds | 3.0, 6.8 | 7.7, 114 | 0.1% |

On an older kernel the second row applies. A silent connection is closed after 1 s and a dial times out after 1 s, so a cut of any length is followed by at most 1 s without a connection, never by TCP's backoff.

## A killed leader

The election took 9 ms, and the rest came before it: Linux frees a dead process's memory, and then closes its sockets **from the highest descriptor down**. The peers' are the oldest. From `SIGKILL` to the end of file, in a small C program:

| Process | Highest descriptor | Lowest |
|---|---|---|
| 2,400 sockets | 2 ms | 51 ms |
| 12,000 sockets | 5 ms | 282 ms |
| 3 GB in huge pages, and 12,000 sockets | 28 ms | 263 ms |
| 1 GB in small pages | 161 ms | 162 ms |

| Change | Its own gain |
|---|---|
| Listeners and connections of peers and bridges keep a duplicate at a high descriptor | At scale 0.2 the peers noticed after 24 ms, and the process was gone after 65. |
| A bridge polls a node at once when a call fails | Source leader killed in sync mode, 100 clients: 35, 83 and 79 ms before; 33, 45 and 40 after. |
| A follower that rejects a shorter log campaigns without waiting for its rank | In 10,000 simulated failovers, p99 158 to 127 ms, worst 238 to 185. |

**End to end this is no measured gain at scale 0.2 on 8 cores**, with no stolen CPU. Longest write, before and after all flow-control changes:

| Killed in sync mode | Before | After |
|---|---|---|
| Source leader | 80; 65; 68 | 95; 66; 88 |
| Target leader, which has active clients | 310; 181; 144 | 250; 193; 222 |

In a traced run the mirror had resumed 33 ms after the kill. The rest is probably 1,600 clients that reconnect on the same cores. The descriptors should matter at full scale, which was not run here.
A killed node's own clients still learn of it at 21 µs each, 170 ms for 8,000, so a primary's node cannot meet 120 ms at full scale by this evidence alone.
