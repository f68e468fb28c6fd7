# An override fences the other cluster, or the operator declares it destroyed

## Problem

`recover --primary target` beside a partitioned async source made two primaries, and so did `--without-orchestrator` behind a partition or with an earlier plan. The manual said to stop the other cluster first,
and nothing checked that the operator had read it. The simulation found a third case with both clusters reachable: a takeover by one was decided and delayed, the operator chose the other, and both executed theirs.

## Options

| Option | Verdict |
|---|---|
| Never detach, so that only the source can decide | No second primary, but losing the source after a promote becomes an outage. It costs 0.9 s today. |
| More witnesses and waits | [Tried](bugs/bug-override-second-primary.md). Each narrows the case, and none covers a clean partition. |
| Always require `--destroyed` | It would be false whenever the other cluster answers, and operators would learn to type it. |
| Fence the other cluster if it answers, and require the statement otherwise | Built. |

The fence comes before the decision, and is confirmed through the cluster's log. It carries the decided epoch, so a delayed takeover is refused. It has to come first for the locks too:
their delay starts at the takeover, and a primary that still acknowledged renewals would extend a hold beyond it.

No statement is needed if the log's applied primary continues, because nothing can have given the other cluster authority. It is needed although the other cluster answers
if a link or a fence shows that the plan may name a stand-in.

## What was deleted, and what was kept

The command's final sleep of 2 s is gone. It ordered two opposite overrides, which now takes a false statement. So is the wait of 2 s after which silence counted as loss.

The witnesses stay, but they only refuse a statement. A statement must stand unrefuted for 1 s, because a new leader has not polled anybody yet. The epoch from the clock stays too: a cluster that was wrongly declared destroyed is fenced when it returns.

## Known issues that no design removes

Each was examined again with the new tools: copy detection, the watermark, the statement and forwarding by the source's nodes. Variants for the first three [were built later](assumption-attempts.md).

**A source from before its migration serves again.** A copied directory now waits, and an orchestrator fences a reverted one. What remains is a volume snapshot that no party reaches.
Its disks and messages equal those of a never-migrated cluster after a power loss, which must resume. A witness for every cold start would close it, but must be configured before the snapshot, and its outage would stop every restart.
Storing the gateways' addresses in the source does not help, since the snapshot predates them.

**The target is destroyed while the source is detached.** The watermark now proves the loss, the source does not take over by itself, and the override ends every lease. The writes are gone all the same.
Logging them in the orchestrator would put 8,000 writes/s and their values through a group that all sites share, and would fail in the same way when that is unreachable too. See [the earlier options](bugs/bug-detached-target-loses-writes.md).

**The bridges lose the source while a client lists only the source.** Forwarding does not help, because the gateways run in the bridges. Relaying through the orchestrator, which reaches both clusters, would keep both sides served,
and is a third bridge on a machine that is not sized for one; an operator can already add a real one. Choosing the side with more clients only moves the loss. Serving both sides needs two primaries.

**A cluster is lost in sync mode, and the orchestrator's quorum restarts.** Copy detection looks like the missing proof that the log has forgotten no detach. It is not: it misses a volume snapshot.
Trusting it would turn one reverted volume of the orchestrator into two primaries and lost writes, although every holder of those writes is intact. `TestRestoredOrchestratorForgetsNoDetach` is that run.
The watermark does not help either. A snapshot taken between the source's last contact and the detach has a watermark that matches the source exactly. The source cannot hold the evidence, because a detach happens when it is unreachable.
The cost of waiting is one command, `recover --primary SOURCE --destroyed TARGET`, so the wait stays.
