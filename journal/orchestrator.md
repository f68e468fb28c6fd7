# The orchestrator: what is logged, and when to give up a cluster

## Problem

The orchestrator may die after any instruction, and a deposed leader may wake up later. Each epoch must still have one
configuration. It must also give up a lost cluster within 2 s, yet never because of an election or its own isolation:
a needless forced rollback costs a whole seed.

The alternatives below were rejected by argument unless a measurement or test is named. Only one design was built.

## What goes in the log

| Option | Why not, or why |
|---|---|
| A script for each step, with a logged program counter | Each instruction needs its own resume path, and a simulation cannot drive blocking code. |
| Log every command, each admission step too | About 60 commits for one large move, on the disk that the clusters share, to record what the route already says. |
| **Log only what the clusters cannot tell: epochs, seed ids, the verified seed, the operation and its task index** | Chosen. Every tick derives the next action from that record and the clusters' status, so resuming after a crash is the normal path. |

A decision replaces the site's record if its term and version are current. The ordering rules are checked again when
the entry is applied. One test replaces the leader after every decision of a full migration.

Leaving route updates out of the log opened a hole that the first version missed. A leader paused in mid-move could
wake after a rollback, read the *fresh* group epoch, and start the move again. The driver now confirms the site's
version with a quorum before each route update. What remains: the first admission of a move, if the network delays it
past a complete `rollback GROUP`, still applies, because rolling back an untouched route changes no epoch. That moves
one step's worth of clients and loses nothing; `status` shows it.

## When to give up a cluster

Each row removes one rule from the finished code and names the simulated case that then fails.

| Variant | Result |
|---|---|
| Time the orchestrator's own silence from the target, instead of the source's `PeerContactAge` | Rolls back when only the orchestrator is cut off from the target. With a destroyed target it also misses the 1.6 s test limit, since it starts counting only once the statuses are stale. |
| Act on the first status that shows 1.3 s | Acts after the whole machine was paused: nodes report old ages until their next probe. |
| No allowance for elections | A 1.8 s election of either cluster triggers a recovery. |
| Force a rollback without seeing the source at the sync epoch | Decides a rollback that the source must refuse, after a reattach that it has not applied. |
| Adopt the one visible cluster's epoch with an empty log | Rolls back over a detach that it cannot see, which would lose acknowledged writes. |

So the surviving cluster measures the stall, the orchestrator must see it for the last 250 ms of the 1.3 s (which adds
no delay), and the limit is 3 s while a cluster that has a quorum is electing.

A wrong guess: that a lost target is always a silent one. A target that restarts on empty disks within 1.3 s answers the
source's probes, has a leader and reports no lag, so the first version would have waited forever. It now counts as lost
after 250 ms. This was found by reading the node's probe code, not by a test; the test came afterwards.

## Decided transitions that get stuck

| Decided | Stuck because | Way out |
|---|---|---|
| Promote | The source refuses | Forced rollback after 3 s. No write is blocked meanwhile. |
| Promote | The source sealed, and the target does not take over | Forced rollback after 1.3 s. |
| Promote | The source is lost | Wait. Deciding a forced rollback would forbid the detach that is needed if the seal arrives. |
| Rollback | Target or link lost | Forced rollback from the same sync epoch. |
| Rollback | The source is lost | Wait: the target may have sealed. Hence the gate requires a healthy source at the sync epoch. |
| Reattach | The link broke | Seed again in async mode, and send the reattach only while its gate passes. |
| Reattach | The link broke and the source never returns | Retire may supersede it. |

The last row is the one exception to "decide n+1 only after n is applied" besides the forced rollback. Without it such a
site could never retire. It is safe because the target executes both and stays primary in either order.

## Clients of a node that gives no status

A wrong guess: that a quorum of statuses is enough for every gate. It is for replicated state, but sessions are local to a node.
The audit replaced one source endpoint in the orchestrator's plan with a silent listener. Retire finished in 4 of 4 runs with a
client still on that node, and the client failed once the source stopped. With the node paused or partitioned the retire was refused,
but only because the client's 900 ms silence timeout beat 500 ms of status age plus the 500 ms gate.

| Option | Why not, or why |
|---|---|
| Require every node's status | One dead node blocks retire for ever. |
| Keep using the last status | A node may never have answered, or gain clients later, and a dead node's clients never leave. |
| Replicate the session counts | It could list the hidden clients, but adds log or peer traffic for one gate. |
| Ask the Raft leader which nodes it hears | Fails if the hidden node is the leader, in an election, and without a quorum. |
| **Every node reports its connected peers** | Chosen. The peer transport already keeps that flag, with a 1 s keepalive timeout, so it adds no message. |

Only the last was built. A node that nobody reaches counts as empty after 5 s, measured from when its peers lose it and not from its
last status, which may be much older. The 5 s are the client's longest silence timeout outside an overload, 3.1 s, plus dials; they are
not tuned by measurement.

| User of the counts | With an uncounted node | Why |
|---|---|---|
| Retire | Refuses if it runs, waits if it has just stopped | Irreversible, and not urgent. |
| Detach or forced rollback | Forced rollback, unless a recent last status was empty | It cannot wait. Without the exception, a site that loses power machine by machine, bridges first, would get the writes back although no client uses it. |
| Move and its fence | Unchanged timing; the result names the node | The fence redirects uncounted clients too. Blocking would let one node interrupt `rollback all` at its first group. |

Afterwards the same probe's retire finished in 0 of 16 runs (4 with the silent listener, 8 paused, 4 partitioned). In the simulation
all seven link failures with a missing status resume writes within the existing 850 ms.

What remains: a source that is cut off from both the orchestrator and the target cannot be told from a lost one. A client that needs
more than 5 s to leave a dead node, such as an etcd client with one connection and no keepalive, counts as offline. Nodes of an earlier
release report no peers, so they get only the wait.

## A leader that gives no status

A wrong guess: that a quorum of statuses without a leader's means an election. If only the orchestrator could not reach the leader,
the cluster counted as electing for ever ([audit](audit.md), finding 5). For the source that forbade every forced rollback. For the
target it forbade a detach, and for either it refused every step that needs that cluster.

| Option | Why not, or why |
|---|---|
| Require only a quorum in `canForceRollback` | It would roll back to a source that cannot elect, where a detach resumes writes, and fixes no other decision. |
| Accept any one follower's `Leader` | A follower names a stopped leader until its election timeout, and one in a minority names a deposed one. |
| Relay the leader's status through followers | Exact, but a new message in both peer protocols. |
| **Connected followers of the highest term that form a quorum with the leader** | Chosen. Statuses already hold `Leader`, `Term` and `ConnectedPeers`, and `cluster.Client` already prefers such followers to a silent node. |

Only the last was built. A follower's state is committed, but may be old. Against the ordering rules:

| Decision | With an old state |
|---|---|
| Epoch n is applied; the source has applied the sync epoch | Both are lower bounds, so they are only seen later. |
| A transition, seed or route update | The cluster checks its epoch, seed id or group epoch at apply. |
| A rewound standby; a target without its data | A false positive causes a seed of an async standby, a detach or a forced rollback. None loses an acknowledged write. |
| Adoption | Unsafe: nothing validates it, and an old epoch would let the next one get a second configuration. It still needs the leader's status. |
| Cancel after a restore | Followers that apply later than the standby look restored. It waits 3 s instead of 1 s; requiring the leader would leave a real restore undetected. |

A stopped leader also has no status while its followers still name it. So the first second without the status counts as an
election, and the 0.65 s timeout needs both leaders' statuses. Removing either rule alone makes a simulated election of 1.8 s cause a
recovery. The lease expiry gate read only the leader's counter and would have seen none; it now falls back to the most advanced follower's.

Longest write gap in simulated time, the same with the source's, the target's or both leaders unobserved:

| Fault | Gap |
|---|---|
| Target restarts empty | 340 ms |
| Target refuses connections | 460 ms |
| Either cluster silent; target lost in a promote | 880 ms |
| Link cut; link cut in a rollback | 1,060 ms; 1,080 ms |

What remains: a bridge mirrors only while it reaches both leaders. Nodes of a release without `ConnectedPeers` still need the leader's status.

## Measurements

One run each, on a 32-core machine shared with other work (load average about 100), so these are not best figures.

| Case | Result |
|---|---|
| Move 10,000 clients with 10,000 watches, 250 writes/s, default pace | 2.60 s; longest write 36.7 ms |
| Move 20 clients | 0.12 s |
| Promote, whole step | 0.06 s |
| In sync mode, eight faults in turn: kill the target's leader; pause and partition both clusters' leaders and the orchestrator's; pause a bridge | No recovery was decided; longest write 474 ms |
| `scenarios/target-destroyed.yaml --scale 0.02` | Longest write 1,294 ms |
| `scenarios/source-lost.yaml --scale 0.02` | Longest write 1,412 ms |
| Three replicas together, one site | 0.14 to 0.21 cores, 75 to 80 MiB |

The pace's slowdown factors (a half for latency, a quarter for backlog) and the gates' default margins are not tuned by
measurement.
