# Fleets: waves, and the cost of an idle site

## Problem

`run` took one site at a time and stopped at the first that was down. Eight idle sites had been measured at 2.9 cores and 21 GiB; the aim was a tenth of each.

## Who decides that a site starts

Each site has its own machine, and a decision is checked only against its own site's version. Replicas of v0.2.0 share the log.

| Option | Why not, or why |
|---|---|
| The command submits sites as others finish | The run would end with the command. |
| A fleet record with a counter of running sites, checked when an entry is applied | Exact, but it changes what an entry does. That needs log format 4, which stops v0.2.0's replicas. |
| Fixed chains: site i waits for site i - N | One slow site holds its whole chain, and a failure halts only that chain. |
| **A site starts once fewer than N earlier sites are unfinished, and none of those is in an earlier wave** | Chosen. A finished site stays finished, so an old state can only delay a start. The last running site saw fewer than N before it, which is the bound. |

Only the last was built. The default is the same rule with N = 1. A submission still stores the chain of predecessors, and the new fields affect only the leader's decisions.
For the same reason a skipped site is `refused` with a cause, and has no outcome of its own: applying a refusal restores a replaced plan, which v0.2.0 must do too.

By hand, with two followers of v0.2.0 and the new leader killed in wave 2: the two running sites finished, the other two ran one after the other, and the command exited with 0.

- A canary is never skipped, or the fleet could move without one. Nor is a site of which any node answers: that is a fault to look at.
- A paused site stays queued while an earlier one runs. Otherwise it would start at the resume, after a failure in its wave.
- Each queued site logged the end of each predecessor, because histories are bounded: 4,950 entries for 100 sites. A rollout now does so only for a skipped site, or when the history has grown.
  Doing that for the default too failed two tests that fill a history between two ticks, so the default still logs at once.
- A start that was proposed just before another site's failure commits after it, and a repeated command retried skipped sites outside the first one's bound. [Both are fixed](bugs/bug-rollout-exceeds-its-bounds.md).

## A hundred sites

`TestFleet` with one node in each cluster, one bridge and one writer a site, no TLS, three orchestrator processes, and the last site down. It had 12 cores, of which other work used about five.

| Sites | Servers | Result |
|---|---|---|
| 25 | 78 processes, 3 cores | Passed in 51 s; longest write 326 ms. |
| 100 | 303 processes | **Failed** in the dry run: nodes did not answer within 500 ms. They got 7 cores and used 14.3 GiB; 24 s were stolen on the machine in about 10 s. |
| 60 | 183 processes | **Failed**: with one replica killed, no leader answered for 15 s. The logs were not kept, so lack of CPU is only a guess. |
| 60 | 183 processes | Migrated in 98 s, on 8.4 cores. The run was stopped from outside during its last repetition. |
| 100 | 11 sites in each process | Passed in 12.6 s; longest write 163 ms. |
| 100 | the same, three runs | Passed in 12.1, 11.2 and 10.1 s; longest write 201, 134 and 106 ms. The leader was killed after 51, 52 and 51 sites had begun. |

A wrong guess: that a site's second audit record is its attach. It is its adoption, so all but the last row killed the leader at the start.

For the last two rows a throwaway program called `cli.Main` once for each server of 11 sites, and was passed as `-fleet-binary` through a wrapper. The code and the sockets are the same, but one runtime wakes for all.

Every entry woke every site's driver and recorder. Waking only that site's took the two surviving replicas from 1.52 cores (the 11.2 s run) to 1.36 and 1.38. They held 1.3 to 1.5 GiB together.

## An idle site

One seeded site of `dev up` without clients: 15 processes on three shared cores, measured over 10 s from `schedstat` and `smaps_rollup`. Stolen time was 0.1 to 0.9 s a run, on 32 cores.

| Proportional set size, MiB | 2 bridges | 5 v1 nodes | 5 v2 nodes | 3 orchestrators | Total |
|---|---|---|---|---|---|
| Before, after 60 s | 279, 314 | 791, 821 | 704, 684 | 354, 356 | 2,127, 2,176 |
| After, after 60 s | 88, 85 | 276, 270 | 270, 268 | 126, 127 | 761, 751 |
| Cores, last pair: before, after | 0.13, 0.16 | 0.41, 0.46 | 0.35, 0.39 | 0.12, 0.15 | 1.00, 1.16 |

**Two thirds was garbage.** A node's live heap is about 2 MiB, and `gcpace` counted it as 192 MiB. It now collects at 6 to 11 MiB while a process allocates less than 4 MiB/s and has fewer than 1,000 goroutines.
A first limit of 2 MiB/s left 1,058 MiB, because idle processes exceed it. No loaded run was timed with this change; above either limit the rule is the earlier one.

Of the remaining 50 MiB a process, 24 are the pointer mask of `assistCredit`, and on a node about 10 are the runtime's tables for the range that `UseHugePages` advises.
Both shorten waits at full load ([garbage-collection.md](garbage-collection.md)), so they stay. A tenth would be 18 MiB.

**CPU did not fall.** The runs spread from 1.00 to 1.61 cores before and 0.92 to 1.51 after, with the machine's load; all but the last pair count the time of the sampling itself, and are a little high.
A site makes 35,000 context switches a second. In `perf`, 31% is the switch itself, 17% includes `sysmon`, 10% the Raft loops and 5% reading `/proc`. A node reads 320 messages a second,
which are heartbeats, probes and polls, and its timers fire about 600 times.

| Change | Context switches a second; 33,900 to 36,400 without |
|---|---|
| `RunEvery`, the Raft tick and the heartbeat tick on one time grid | 35,800 |
| The heartbeat loop sleeps over empty ticks | 35,300 |
| Both, with raw system calls in `GetDelivery` and no host counters at all | 32,800 and 32,300 |

None was kept; the first two are in the history, as "Align periodic timers". A wrong guess was that timers dominate. Messages do, and their intervals are the failure detection.
A tenth needs groups that stop their heartbeats while they have no client, or one process for many sites, which is what made the hundred fit.
