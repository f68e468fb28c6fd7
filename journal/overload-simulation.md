# Simulating an overload

## Problem

A collapse on real processes takes a minute, differs each time, and shows only what the harness offers. The harness sets no deadlines, for example.
The migration's simulation has unlimited CPU, so no flow control decision ran under any test that could saturate it.

## Options

| Option | Verdict |
|---|---|
| Add CPU and links to the migration's simulation | Not built. Its four clients cannot reach limits such as 2,048 slots, a saturated seed would cost a hundred times more, and it cannot import the client's router. |
| Real nodes under `testing/synctest` | Not built. Virtual time advances only when everything is idle, so CPU is infinite by construction. |
| A second simulation on the same clock, with production decisions and modelled costs | Chosen: `client/internal/overload`. |

A CPU and a link are the same thing: a queue of jobs without priorities. A connection has one segment in flight and retransmits after 200 ms, doubling.
The costs are three times those of the profile, so a node saturates at 4,400 writes/s and a simulated second of overload takes about 0.1 s.
The rule for handing out turns was inside the admission queue's goroutine, and became three pure functions.

All figures below are the model's, from seed 1. They show kinds of failure, not latencies. Throughput is a share of what the CPU could do with no Raft steps and no stolen time.

## What it found

**Deadlines defeated the credits.** At twice the capacity with a 3 s timeout, throughput was 92% for four seconds and then 0% for good. Calls waited for credit in arrival
order, so each was sent just before its deadline; it expired on the node and freed its credit at once, and the node received the whole offered load and its cancellations.

| Throughput in the steady state | 3 s | 1 s | 300 ms |
|---|---|---|---|
| As first built | 0% | 0% | 0% |
| A call that has used half of its timeout is not sent | 92% | 0 to 27% | 0% |
| The newest call goes first while the oldest has used half | 92% | 68% | 0% |
| Credits aim at a queue of 100 ms, and stale calls are not sent | 92% | 92% | 92% |
| Credits aim at 100 ms, and the newest goes first (chosen) | 92% | 92% | 91% |

We had expected the client's order to be the whole cause. But a node's queue of 4,096 requests was longer than a short timeout, and expiry kept it below the length at which
credits fell. Newest-first was chosen over not sending, because it fails no call that could still finish after a stall. Without deadlines the order is unchanged.

**Unused credit is a burst.** Every session idled with a credit of 4,096. A group that jumped to 8 times the capacity sent 80,000 requests before any `Flow` arrived: a commit
took 1.3 s and the light group waited 2.4 s. Five seconds later 26,000 requests were shed together, and it waited 1.4 s again. With credit that grows only with use, the figures were 112 and 205 ms.

**Admission hid the load from the background controller.** It measured a write's time after admission, which admission keeps short. With clients at 60% of the CPU and a copy that wanted
60% more, the clients got 52%, and their wait reached 5.4 s in 12 s. With the queueing delay added they got 59%, but the median still let the busiest node saturate, and its
clients waited 4.6 s. Paced by the node that serves the pages, the longest wait was a steady 100 to 200 ms, for a tenth fewer pages.
With the steeper share that copies have now, it is under 100 ms for a third fewer.

**Admission also hid it from the load meter.** One node at a fifth of its speed had timers 1 ms late, so it asked no client to leave. Their wait reached 11 s in 12 s while the other nodes had room.
With the queueing delay in the meter, it peaked at 2.5 s and returned to 13 ms.

**The onset of an even overload could look like one slow node** ([since fixed](bugs/bug-overload-onset-moves-clients.md)). Seeds 1 to 6 of the two CPU overloads pass. In seed 7, 7 to 15 of 600 clients move in the first seconds, which the tests forbid;
without the queueing delay in the meter none does. Throughput and waits are unaffected. The other scenarios pass 15 seeds.

**Open: handshakes bypass admission.** 3,000 clients that start within 2 s, when their handshakes need all of the CPU, dial 13,000 times, and commits take up to 7 s. A node completes the handshakes of dials that have timed out.

## Each mechanism by itself

`TestOverloadSimulationCatchesEveryMutation` switches off one at a time.

| Off | Scenario | With it | Without it |
|---|---|---|---|
| Credits | twice the capacity | 86% | 58% |
| The target queueing delay | the same, 300 ms timeout | 86% | 0% |
| Newest call first | the same, 3 s timeout | 86% | 33%, and falling |
| Turns | twice the capacity | commits within 6 ms | 386 ms |
| Slow start | a greedy group's onset | light group waits 186 ms | 1,604 ms, 250 dials |
| Fair queueing | the same | 186 ms | 1,654 ms |
| The detector's margin | links at a tenth | 39% of 40% offered | 18%, 766 dials in 4 s |
| The background share | a copy, clients at 50% | 50% | 31% |
| Leaving a slow node | one node at a fifth | 13 ms after 4 s | 11 s after 12 s, and rising |

Later changes to the detector and the meter made the margin matter less, and its mutation survived. Over 20 seeds the same 4 s have 17 to 127 dials with the margin
and 152 to 319 without it, so the test's limit fell from 300 dials to 150. Seeds 9 and 11 then completed 29% of the 40% offered, just below the required 30%. They pass now; which change did that was not traced.

## Not modelled

Reads, renewals, watch events, the second cluster, elections themselves, the garbage collector and the clients' own CPU. TCP has no congestion window beyond its one segment.
