# Work that an overload adds

## Problem

On 12 cores in plaintext, the planned load fell behind at the start of a seed and never recovered. With every core busy, the site completed about 21,000 of 41,000 reads a second. A request must not get dearer as it waits, so I counted what each client did, in scratch builds.

## What grew with the delay

The counts are from scale 0.36 on five saturated cores, with 21,000 calls offered a second, unless they say full size. Other work used the machine's remaining cores, so single runs show counts, not throughput.

| Cause | Found | Change | Afterwards |
|---|---|---|---|
| `Flow.Delay` and the heartbeat interval followed each sample of the queue. A change costs an update, and a step of the router, in every session. | 15,000 updates a second, so with most replies | They fall only after 2 s. | 4,000 to 11,000; at full size 1,000 to 29,000 |
| The same | | A shorter delay, or another interval, waits for an update that is sent anyway. | Not counted. By the counts of each field, about half of the rest. |
| A client that was behind its own input took every message for late, and probed its idle session each 900 ms. So did one whose margin already covered the delay. | At full size 1,400 to 2,000 probes a second before the seed | The input lag is no part of a sample, and twice the announced delay explains one. | 300 to 600 |
| Each slow reply asked for delayed ACKs again. The next reply was slow too, so a timer sent the ACK from a cold socket. | At full size 0.8% of the cores for the call, and 49,000 such ACKs a second | A node asks only while its reads take under 40 ms. | 24,000 |
| A request's first check ignored the margin. | | `GetCheckDelay` includes it. | Not counted. |
| A move divides the active sessions between two clusters, so the heartbeat interval fell from 1 s to 600 ms. | 36,000 heartbeats a second instead of 13,000, by arithmetic. They were 6.5% of a target node, against 3.3% of the source before. | Idle sessions count toward the interval. | Not run at full size. |

**Wrong guess:** that the first change would remove nearly all of those updates. In an overload the delay really does move between powers of two every few seconds.

## Costs

- After an overload, a client keeps its longer timeouts for up to 2 s plus one progress interval more.
- While a site with over 4,300 sessions on a node is divided, its watches leave a paused node up to 400 ms later than they did. That is the time that they take before and after the move.

## Full size on 12 cores

One run each of the scenario's first half, in plaintext, with scratch counters and `perf`. Both were cut off, so no history was checked. The second also has [cheaper clients](steady-clients.md), and other work on the seed's start, the codec and applying. It lacks the second and the last change above.

| | Before | After |
|---|---|---|
| Stolen, of 32 cores | 0.00 in the first 8 s | 0.27 in the first 8 s, 0.06 in all |
| The load alone: cores; longest write | 11.6; 1.4 s | 11.2; 1.8 s |
| The seed's first 10 s: longest write | 8.3 s | 5.7 s, and the backlog then drained at up to 69,000 reads a second |
| The rest of the seed | 15.9 s; not finished after 130 s | 1.0 s, with 11% of the cores idle during the copy; finished in 119 s |
| The first group's move | not reached | 1.5 s |
| The other groups' move | not reached | **17 s**, and growing when the run was cut off |

**The requirement of 2 s is missed.**

## What stands in the way

- **The margin.** In the last move, generators took 4.8 cores, the source 3.7, the target 2.6 and the rest 0.6. Attaching and cancelling watches were only 1% of that. Both clusters apply, checkpoint and trim, and each batches half as many reads.
- **Collections of the generators.** Both long waits came with two to three of the ten collecting at once, and up to 2 s behind their arrivals. A backlog is goroutines, whose stacks are the next collection's work: in the first run, scanning and growing stacks were 12% of a generator.
- **First touches of memory** were 4.3% of the cores in the load's first 9 s, before any generator had collected.
- **A move slows late.** It went on at 900 to 1,200 clients a second for 15 s in which the longest writes took 1.4 to 1.9 s, and stopped only after the collapse.
- Requests that outlast their check still step the router, up to 28,000 times a second, which is 1.8% of the cores.
