# The stall at the start of a seed

## Problem

If the target ran before the clients started, the main job's longest write took 1.2 to 1.9 s, always in the seed's first 3 s, with 6,000 to 13,000 accepted connections. If the target started just before the seed, it took 83 to 209 ms.

## Method

A build with an overlay counted, for each 100 ms and process, the router's actions by cluster, the notices by sender, collections, checkpoints, the longest sync, apply and write, and each thread's time in the run queue.
`perf record -a -g -F 49` and `/proc/stat` ran beside it. All runs were at full size with TLS, on a 32-core Xeon VM.

## Cause

**Wrong guess:** that the connections were the idle sessions which the notice of a migration asks for. With a running target those are open already. All the dials went to the *source*:

| From the seed's start | Notices of the source; of the target | Urgent dials to the source | Watches moved within the source | Longest write, ms |
|---|---|---|---|---|
| 0.1 s | 4,744; 579 | 480 | 339 | 49 |
| 0.2 s | 4,920; 663 | 498 | 387 | 96 |
| 0.3 s | 2,909; 538 | 367 | 386 | 148 |
| 0.5 s | 2,257; 518 | 283 | 343 | 342 |

A client takes a standalone cluster whose epoch is below the other's for [a restored one](restored-primary.md), and must not use it. Both clusters spread their notices over seconds. So a client that heard the target's epoch 2 before the source's
took its own node for restored, dialed another with TLS, and moved its watches. The load of that delayed the source's notices, which made more clients do it. They returned to their preferred nodes 10 to 30 s later, with another handshake each.

The same trace showed a second fault. A target that had just installed its seed said that it served, because its lag is the age of the oldest change that it has *seen* missing, and it had only begun to look. It was 29 s behind.
A second later it stopped. That cost 68,000 notices during the catch-up, and a client could have fallen back to it.

## Options

| Option | Verdict |
|---|---|
| The source sends all its notices at once | 40,000 messages in a burst, and still a race. Not built. |
| A target in a seed hides its epoch | It would also help released clients, but it removes a witness of a restored source. Not built. |
| The client goes on using the source until a later notice confirms the conflict | A restored source would get requests meanwhile. Not built. |
| **The client holds its requests as before, probes the session, and dials only if no notice comes in 300 ms** | Built. A probe makes a node send a changed notice at once. The timeout postpones dials only, so safety does not rest on it. |

The same rule refreshes an idle session whose notice predates the end of the seed when a move begins. So the nodes no longer need to hurry: each now wakes 1,250 sessions a second for such news instead of 5,000, beside its timers.

A node that is not serving now resumes only once it has every change that existed when it first saw the other cluster's stream.

## Result

| One traced run each | Stolen at its start | Dials in the seed's first 3 s | Longest write there, ms | Seed, s |
|---|---|---|---|---|
| Before | 0.1% | 4,392 | 342; 1,853 in an untraced run | 48; 33 |
| With the probe | 0% | 78 | 53 | 31 |

[The alternated runs](figures-v0.4.0.md) have the whole job. **Cost:** a client whose source really was restored dials 300 ms later. A client of v0.3.0's library still leaves its node, since the fix is in the library.

The tests are `TestSeedThatTheTargetAnnouncesFirstCausesNoDial`, `TestMoveBeforeTheTargetAnnouncesItsDataCausesNoDial` and `TestSeededStandbyServesOnlyAfterItsBacklog`. Each failed without its fix.

## What the trace showed besides

In 100 ms intervals from the seed to sync mode, the longest write had a median of 21 ms without any collection, 19 with one on a source node, 28 on a target node, and 37 in a generator.
The four slowest intervals, 106 to 115 ms, all had 2 to 3 cores stolen and a thread that waited 63 to 95 ms in a run queue, while 7 to 8 cores were idle. The idle time was spread evenly over the cores.
