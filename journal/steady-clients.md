# What a quiet client costs

## Problem

In plaintext on 12 cores, the planned load alone took 11.6 of them: generators 5.6, the source 5.1, and the idle target and the rest 0.9. The aim was a quarter to a third less. **That is missed.** The generators' user time fell by about a fifth, and the nodes' not measurably.

The host's speed changed by up to a factor of two within minutes, with no stolen time to show it. So each gain below is a share of a profile or a count.

## Counts and limit

| At full size, each second | Found | Least |
|---|---|---|
| TCP segments with data | 161,000 | about 160,000: 122,000 for calls and renewals, 20,000 for events, 14,000 heartbeats, and Raft |
| Pure ACKs | 146,000, of which a timer sent 49,000 | about 95,000, one for each packet to a client |
| Steps of the clients' routers | about one for each update, plus a timer's | 4,400, one for each report interval |
| Runtime timers set for a call | a second timer, reset and stopped | none |
| Wake-ups of an idle node by its sessions' timers | up to 1,000 | a few |

The kernel's sends, receives and polls were 21% of the 12 cores, or 2.6 cores, which is the floor for these packets. Everything else was flat: the router 4%, the codec 7%, allocation 5%, the scheduler 6%, stack growth 2.5%.
So the messages were already near their minimum below saturation. [In an overload they were not.](overload-feedback.md)

## Changes

| Change | Gain by itself |
|---|---|
| `Router.SkipStep`: a message that changes no decision only moves the silence deadline. One timer serves steps and calls. | At scale 0.4, 24,000 updates a second come with 1,400 to 2,700 steps. Stepping was 10.6% of a generator at scale 0.5, and is 2.8% at scale 0.26. |
| The generator runs requests on `wakeup.Pool`, with up to 1,024 idle workers instead of 64 | Stack growth fell from 5.6 to 2.4% of a generator, and the dispatch of arrivals from 3.2 to 2.2%. Fewer timer goroutines are part of the first. |
| Four stored method values, a semaphore and a wrapper are no longer separate objects; eight reader workers stay | Each first touch had been 0.2 to 0.5% of a generator or a node. Not timed. |
| Sessions' timers are rounded down to 64 ms | Not timed. The scheduler was 36% of an idle target node, and 27% in a smaller run. |
| A node parses only the first line of `/proc/stat` | The parser had been 0.3% of the 12 cores. |

All of them, with the changes of the other entry but its second and last, ran beside the earlier build at scale 0.2, on four cores each. Both were saturated, so what one process saves, another spends. Cores, before and after:

| Run | Stolen, of 32 cores | Generators, user | Generators, kernel | Source | All | Longest write, s |
|---|---|---|---|---|---|---|
| plaintext | 0.6 | 0.88, 0.69 | 0.24, 0.34 | 1.79, 1.82 | 3.68, 3.59 | 4.2, 1.8 |
| plaintext, cores swapped | 0.07 | 0.85, 0.67 | 0.33, 0.29 | 1.76, 1.86 | 3.68, 3.49 | 3.8, 1.5 |
| TLS | 0.3 | 0.88, 0.77 | 0.21, 0.28 | 1.82, 1.74 | 3.66, 3.51 | 6.1, 6.3 |

## Skipping a step safely

Replies never stepped the router, because they only postpone deadlines. An update is the same, unless some decision waits for it. `isSteady` lists those states, and any doubt runs the real step.
The router's simulation calls `SkipStep` as the driver does, and compares each result with a `Step` of a copy. It found three conditions that I had missed:

- A punctual message shortens the margin, and with it the deadlines of requests in progress.
- A message resets a cluster's failure count, which ends the backoff of a dial.
- With two sessions on one cluster, a step without actions can leave a decision for the next.

**My mistake:** aligned ticks are slightly early, which [delayed idle heartbeats by 5 s](bugs/bug-aligned-tick-delays-idle-heartbeat.md). No test noticed.

## Not built, or without gain

| Option | Verdict |
|---|---|
| Skipping the step, but leaving the timer at the old deadline | The timer would then step each client about once a second, as often as its updates did. |
| One timing wheel for a process's clients | The runtime's timers are 2% of the machine. A wheel would be global state in a library whose tests, and perhaps its users', run in `synctest`. |
| Prefetching a connection's objects | [Tried before](cold-connections.md): at most 7% is there to gain. The 70 hottest instructions of a generator are still 22% of it, and none exceeds 1.2%. |
| Two threads for each generator instead of four | 1.05 cores against 1.15, side by side at scale 0.26, while the unchanged processes differed by 4 to 8% too. |
| A renewal that joins a call's packet | About 2% by arithmetic, for 12% more renewals in the log. |

## What stands in the way

At full size a generator still spends about 33 µs of user time on a message, and a serving node 20 µs besides applying. No function has 2% of either. The rest needs fewer messages, which only a gateway's shared connections give.
