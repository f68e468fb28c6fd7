# The recovery rules in one place

The rules below were decided one at a time, in the entries that the [index](README.md) lists under restarts. An operator
needs only their outcomes, which [the manual](../docs/recover.md) has. A maintainer needs to see them together, because
most faults in recovery came from two rules meeting. This is their state at v0.3.0.

## Timeouts of a stalled site

The orchestrator acts when a handover or the sync confirmations make no progress. It never acts merely because it cannot reach a cluster.

| Evidence | Timeout |
|---|---|
| A majority of one cluster refuses the orchestrator's connections | 0.35 s |
| One cluster has no quorum of statuses, or both leaders answer and neither cluster hears from the other | 0.7 s |
| Otherwise | 1 s |
| A cluster's statuses have recently been late | The last two grow by four times that delay, up to 1.3 s in all. |
| The target's statuses are at least 150 ms late, both clusters still answer, and each hears a bridge that hears the other | 30 s, because no recovery would make an overloaded target faster. A cluster or a bridge has stopped answering after 1.3 s or four times that delay, if that is longer. |
| A cluster that has a quorum is electing a leader | at least 3 s |

## Evidence of a loss

Once a second, and when the primary stops, the orchestrator logs the last position that it has seen visible: the **watermark**.
In these cases it resumes nothing, fences an async or standalone primary, and raises the alert `unproven`:

- The best copy that answers ends before the watermark.
- An async or standalone primary is at another epoch than the decided one, or behind its standby. The standby does not take over by itself, because it may lack the last writes too.
- A cluster has lost its state while it may have been writing alone: the target once a detach or retire is decided, or the source once a rollback is.

## Earlier primaries

The orchestrator or a bridge fences an async or standalone primary as soon as it knows a later epoch. The orchestrator's log proves one even after a
restart, and so does any node of the other cluster. If that cluster is down, a bridge uses its last status against a standalone primary. `retire` fences the source too.
The orchestrator's log keeps the last 16 standbys that have left each site's plan, and its leader polls them for this purpose.

A cluster stores the epoch of its retire, or the one for which it was fenced, and the orchestrator keeps a site's epoch when the plan changes. If neither
the log nor a planned cluster has reached such an epoch, or the plan names a cluster that has been replaced, the orchestrator decides nothing.
`cutover status` then asks for the current plan, or names the override.
A cluster with other disks at the endpoints that the log has seeded does not count as replaced.

## Comparing the copies

Each bump begins a **branch** of the history. The clusters' branches and epochs show whether one copy can be a prefix of the other.
A reverted disk's uncommitted log entries also extend a branch, so a restarted cluster then compares the other copy's digest with its own at that position.
If they differ and the other copy received its last change from the mirror, it holds the committed changes. If it made that change itself, in an earlier epoch, it is the reverted one, and is quarantined.

A cluster remembers its last 32 branches, and at least the first 64 that its standby has not acknowledged. So a standby may miss any number of restarts.

If a loss undoes a move that the running `run` or `move all` has finished, that step ends as `interrupted`. Repeat it.

## The orchestrator restarts

Its disks may have been reverted, so its log may lack a detach or a rollback. It therefore sends both clusters a new **generation**, after which they refuse every earlier command, and adopts the
newest epoch that they report. One cluster is enough only if it is a running async or standalone primary.

| The replicas' directories | After the reconciliation |
|---|---|
| their own | The running step continues. The clusters store the last `pause`, `resume` or rollback. If they are ahead of the log, that step ends as `interrupted`, and a pause returns unless `resume` has run since. |
| a majority is copied | Every site that is not retired is paused, and a forward step ends as `interrupted`. The copy's running plan returns, so check it, and then run `cutover resume`, with `--replace-plan` if it has changed. |
| empty | The orchestrator learns a site from the next step. A migrating site is paused, unless that step is `cutover resume`. |

Recovery and rollback continue on a paused site. `pause` waits up to 0.4 s for the clusters to store it. If the primary has not, it takes effect and succeeds with a warning, because reverted disks would forget it.
If the log is a copy, or older than the clusters, `async_reverse_mirror` detaches no working source until `resume` or a forward step has confirmed the plan.

A log that has lost a move or the promote has also lost the levels of errors and lease expiries from before it. `run` repeats the bake against the present levels, and `run --retire` then stops before the retire.
Compare those levels with your own monitoring, and run `cutover retire`. `rollback all` ends this restriction.

A log from before a retire adopts nothing from the site's next migration; start the replicas with empty disks instead.

## Revision bumps

A primary that restarts, or that takes authority without the other cluster, may not know every revision that was assigned. It continues at the Unix
time in microseconds, by the median of its nodes' clocks, about 1.8 × 10¹⁵, which is above all of them. So no later write reuses a revision or a fencing token, within the limits.
The orchestrator has it bump again if it ended over 5 s behind the median of the replicas' clocks, or below a fork on the other cluster.

| Request | Result |
|---|---|
| a watch from before the gap | continues, with every event |
| a watch or a read inside the gap | the compacted error, which names the end of the gap |
| a watch from, or a read at, an *uncertain* revision | the same error |

The last revisions before the gap are uncertain if their log entries were not on a quorum of the restarted disks, and their leader has restarted too. Those writes take effect, and a watch from before them
receives them, but a lost history may have used the same revisions. After a plain restart no client has seen them, unless a node that held them
was emptied or declared destroyed. Copies of one node's directory count as one disk, so everything after its checkpoint is uncertain.

A watch that has received such an event can still change nodes: the library names the gap's end as proof of its history, and a stock client gets a progress response after the gap.
Until its next event or progress, a watch ends as compacted if it is reopened without either: by a stock client that has had no such response, or as a new library watch without the `GapEnd` that `PollBatch` returned.

Revisions increase, but are not consecutive. Store them in 64 bits.

## Overrides

`cutover status` names the override that applies, with its flags, and what it would lose. The audit log has each with its statements, except one without the orchestrator.

| Command | When | Effect |
|---|---|---|
| `cutover recover --discard FIRST-LAST` | `quarantined` | Erases the standby, if these are exactly the revisions that only it holds. To keep them, first stop one of its nodes and move its directory away; `restore --from-data-dir` reads it. |
| `cutover recover --primary CLUSTER` | `quarantined` or `unproven`; or the async primary is lost for good | That cluster becomes the sole primary, with whatever it holds. |
| the same, with `--without-orchestrator` | `unproven` or fenced, and no orchestrator will return | That cluster leaves the migration as a standalone primary. It is refused while a replica knows a leader, or the other cluster runs as the primary. With TLS the command needs the orchestrator's certificate. |

`--primary` first fences the other cluster. It then revokes every lease, and refuses locks for twice `--longest-ttl`, so that each holder from the lost history has given up.
That flag is your statement of the longest TTL that any client has used, and defaults to 60 s. A longer TTL among the cluster's own leases replaces it.
The override is refused while a node of the chosen cluster runs v0.2.0, which cannot delay locks.

If the other cluster gives no quorum of statuses and may be the primary, the override needs **`--destroyed OTHER`**: your statement that none of its nodes will run again with its data.
It also needs that if the primary may be a cluster at other endpoints than the plan's. The statement is refused while a node of that cluster answers, or the chosen cluster or a gateway reaches it.
If it is false and nobody can tell, the site has two primaries until the orchestrator or a bridge reaches the earlier one and fences it.

An override that cannot know the site's current epoch uses the seconds since the start of 2026. So the later of two overrides fences the earlier,
if they are at least 2 s apart by their clocks. An override is refused if a planned cluster shows a later migration.

## Limits

- A primary that is reverted undetectably resumes without its later writes if no running party has evidence: no orchestrator reaches it or has run a step on its site, or the watermark precedes the snapshot, and no standby that answers holds more.
  No revision is reused, and leases are not revoked. So a lock that was granted since can have a second holder, which has the higher token, until the library's client reconnects or a stock client's lease ends.
- A source that is reverted to **before its migration** knows of no other party. The orchestrator or a bridge fences it within its 1 s. If neither reaches it,
  it serves its old data to any client that has not seen the target. Erase a retired source's snapshots. A directory of v0.1.0 can get another keyspace id, and is then recognized only by the bridges.
- A seed erases the standby before it copies. Until it completes, the primary holds the only copy.
- After a retire the target is standalone. If it is reverted and continues, a running source that holds more is quarantined.
  Under the next migration's plan it may need the earlier plan.
- A running library client that has seen the target takes a source from before the migration for such an old copy, even if the
  whole site was reverted with it. It uses that source again after `cutover seed`.
- After a revert, most clocks of the nodes, or of the orchestrator, must be past the bumps of the lost history. A primary that resumes without an orchestrator has only its own.
- A key that was written at an uncertain revision keeps it as its version. A lost history may have given that number to another write.
  A retry gets the original reply, except that a transaction that puts a key with a lease gets an unknown outcome, so the library holds no lock with such a token.

## A link lost in sync mode, with etcd clients

If the bridges lose the source in sync mode, the site keeps one side. It detaches the source if every gateway reaches only the target, no library client uses the source, and
either the source's nodes still reach a gateway or no host has more connections to them than to a gateway. Otherwise it rolls back, and the gateways' clients wait for the link.
A node takes 2 s to notice that its packets to a gateway are dropped, so such a cut detaches the source, and its clients wait. A dedicated gateway that reaches both clusters keeps both sides served.

## The steps of a member change

| Step | Waits until | Effect |
|---|---|---|
| add as a learner | | The node receives a checkpoint and the log. It counts in no quorum. |
| make a voter | it has caught up to within a second, and a quorum of the new voters is current | It counts in quorums. |
| publish the topology | | Running library clients and gateways learn the voters' addresses, and keep their gateways. No orchestrator is needed. |
| drain | the topology is 5 s old, if the node runs; a leader has handed over; a quorum of the other voters is current | The node counts in no quorum. It finishes its clients' requests as after SIGTERM, and exits with status 78. |
| remove | it is not connected | Its peers refuse it. If it returns, with any directory, it exits with status 78. |

`replace` adds before it removes, so the cluster never tolerates fewer failures than before. Four voters tolerate one failure, as three do.

Stock etcd clients follow no topology. Those behind a gateway notice nothing. Those of v1 nodes move to their other endpoints, and learn of new nodes only with `AutoSyncInterval`.

## Recovery after a member change

An acknowledged write survives while the disk of one present voter holds it. The rules of node recovery apply with these changes:

- A starting node needs a majority of the voters to vouch: 3 of 4, for example. Otherwise it waits for every voter and learner, and needs as many intact disks.
- A removed node that does not know it forms no quorum, and answers no linearizable request.
- A node's `--peers` must list the present voters before its disk is reverted to a copy from before a change. Otherwise, if all members of that time are reverted, they continue as the cluster that they were.

`go test ./internal/consensus -run TestModelChangesMembers -model-seeds 20000` checks this in the model, and `go test ./test/membership` on real processes under load.
The argument is in the [journal](membership.md).
