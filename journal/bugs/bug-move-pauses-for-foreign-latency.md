# A move paused for latency that it did not cause

**Found** by a model tester, who ran `go test ./...` on 2 cores.

**How it showed.** `TestEveryFieldEndToEnd` gives `move all` 60 s, and the move reported "slowed to 0 clients/s". A trace of the readings showed why. Writes took 4 ms until the target started, and 40 to 200 ms from then on, before any client had moved. The limit stayed at 7 to 12 ms for the minute in which the nodes remembered their best second. The move had admitted 61% of its first group after 54 s.

**Cause.** A move compared the latency only with each node's baseline, which says nothing about who raised it.

**Options.**

| Option | Verdict |
|---|---|
| A minimum pace | It moves clients onto an overloaded site too, which [was measured](../background-work.md) and cannot be undone before the promote. |
| A baseline of 9 s instead of 60 s | By the trace, the share would be 0.2 to 0.25 and the move would take 30 to 45 s. It also excuses the move's own effect every 9 s. Not built. |
| The sustained latency that the move found | Chosen. |

**Fix.** Until a sixteenth of a group is admitted, the orchestrator records each cluster's sustained latency. The limit is at least twice that. A later rise still slows and pauses the move.

An early design with a baseline from the move's start had moved half of a saturated site. Two things now prevent that. The delay in the admission queue counts in the latency but not in the sustained one, so a backlog is never excused. Nor is a sustained latency of 250 ms or more.

**Result.** On 2 cores, `move all` took 4.1 and 5.7 s, against over 60 s in both runs before.

**Cost.** Each group's move starts from the latency that the previous groups have left. Below 250 ms it can therefore double with each group, instead of each minute.

**Tests.** `TestMoveIsNotSlowedByLatencyThatPrecedesIt`, which failed before, and `TestMovePausesForLatencyThatFollowsItsClients`. The fake cluster now reports a sustained latency, so the existing tests of the pace cover the new rule with their values unchanged.
