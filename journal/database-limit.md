# The database limit and automatic compaction

## Problem

Nothing compacted unless a client did, and the limit was 32 GiB on any machine. A node with less memory was killed before it refused a write. One that did refuse looked healthy.
The choices below are argued from the sizes in `resident-memory.md`; no long run at the limit has tested them.

## The limit

| Share of the memory | Peak |
|---|---|
| The store: 1.3 times a database of a quarter | 33% |
| History that is compacted but not yet freed, if the whole limit turns over in the minimum history: 20 s of 30 | 22% |
| Retained changes | 12.5% |

The manual advised a third, which makes that 85% before garbage, recorded replies and buffers. A quarter leaves a third of the memory for them.

The standby applies whatever the primary accepted, so the primary must use the lower limit. It learns the standby's from `Confirm`. Storing it in the link was rejected: it would outlive a change of machines.
That rule alone would stop the source's writes as soon as a seed to a small target began, so the seed is refused first. Only a primary retains changes, so that limit follows its own memory.

## When to compact

| Option | Verdict |
|---|---|
| Only under space pressure | Breaks the fewest programs, but every node then holds history up to its limit, and a seed copies it. Kept as `--max-history 0`. |
| Only by age | No age suits every write rate. |
| By a count of revisions | Revisions jump after a restart, and say nothing of bytes. |
| By age, and sooner under pressure | **Chosen.** An hour is far behind Kubernetes' own compaction. 30 s outlasts a move, a rollback and a watch's resumption. |

Ages come from each node's own samples of its revision, so no clock is replicated, and a restart only keeps more history.

A verification pins its revision on the node that scans, which is usually a follower, and only while it scans. The leader cannot see that, so the scanning node logs a command that changes no state and renews a hold on every node.
A hold in the replicated state would need a clock to end it after a crash.

`/readyz` was the obvious place to report a full database, and the wrong one: all nodes fill together, so a load balancer would cut off the deletes that repair it. `/spacez` reports it.
