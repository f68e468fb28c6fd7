# Migrating unmodified etcd to v2

## Problem

etcd migrated live only to another etcd. v2 could take it only by `cutover import` of a stopped cluster, with no rollback.
[The mirror protocol](etcd-mirror-protocol.md) needs little of a cluster: transactions, leases, a watch and a snapshot. But a v2 node speaks neither etcd's API nor its Raft messages,
and v2 is not etcd in ways that the protocol's proof might depend on.

## Options

Only the last was built, so the others have no figures.

| Design | Against it |
|---|---|
| Turn etcd's watch into v2's `Change` stream | A second protocol. The rollback direction, the fence and the anchors on etcd would be needed all the same. |
| v2 nodes serve etcd's API on a second listener | A flag, ports and a restart for the operator, and v2 would no longer be the incompatible version. |
| Ordinary v2 gateways as the "members" | More processes and a hop. Their library clients pin a keyspace and a revision floor, so each new seed would need their restart. The orchestrator would count gateways as a quorum. |
| Implement `etcd.Cluster` on v2's protocol | Probes, polls, scans, snapshots and range watches use gRPC members directly, and each would need a second form. |
| **Serve `etcdapi` in memory, in each process, in front of each node** | An extra encoding for the calls that take that path. |

`etcd.Client` then has v2 nodes as members, and the protocol, the director, the gateway and the orchestrator's decisions are unchanged. Three calls leave the in-memory server, each for a reason below:
replays, renewals and transactions. The seed is the existing import. v2 stays a standalone primary by its own records throughout, so the retire has nothing to convert.

## What the protocol assumes of a cluster

`TestModelMatchesV2` gives v2 the 2,000 random calls that compare the simulation's model with etcd. It passed without a change to v2.

| Assumption | On v2 | Consequence |
|---|---|---|
| One revision for a transaction that writes, and for the end of a lease with keys; none otherwise | Holds. | |
| Chosen lease ids, and the errors for a missing or existing lease | Hold. | |
| Replays arrive in order | There is no `/raft`. `ForwardWrites` is one log command with up to 256 writes. | `v2Transport`. A bridge cleared backlogs at 20,700 and 28,300 revisions/s on eight cores. |
| A replay may have 8 MiB | 1.5 MiB, checked at every hop | The link is closed, which costs a seed. `preflight` refuses a source with higher limits. |
| Consecutive revisions | A restart of all nodes jumps. | The reader shows the jump as a revision without events. The mirror closes the link, a scan for stray writes passes it, and clients' watches continue. |
| A renewal returns the granted TTL | A keepalive stream subtracts its delay. | The director would take that for an older lease, and wait a whole TTL. Renewals use v2's own call, 4,096 at a time. |
| The shortest TTL is 2 s | 5 s | Only longer lives. An anchor keeps the TTL that the holder was told. |
| A later Raft term drops a late proposal | A write is not bound to a term. | See below. |
| A failed write has an unknown outcome | It can be repeated. | See below. |
| A member's version tells whether a watch omits deletes | The snapshot's origin does. | See below. |

## Late grants and revocations

A grant cannot be inside the guarded transaction, so a paused bridge can [revive an ended lease](bugs/bug-late-grant-revives-lease.md) after the retire. etcd fences that by its term.
On v2 each grant's request id is derived from the link and the revision, so all bridges share it and deduplication executes it at most once. A grant travels in the same command as its anchor,
because a lease that expired between the two could not be granted again. A revocation names the `GrantID` that it read before it saw the tombstone.

**The first version was wrong.** It reported a constant term. An import forgets the executed grants, and the transport took the keyspace from the node's latest status. A bridge that was paused across
a new seed would have sent its old grant to the new cluster. The term now holds the keyspace id, and the node checks that id when the batch arrives. Reading the code found this; no run did.

## Repeating a write

A gateway gives each write a request id, and sends it to another node for 1 s after a failure. It accepts only a repetition whose comparison of the epoch has succeeded. Any other answer may come from a cluster
that was seeded again while the gateway was paused, and taking that for "not executed" would apply the write twice.

| `stock-etcd-kills.yaml`, 3.5, three cores | Failed writes | Gateways' cores |
|---|---|---|
| through the in-memory server, without a repetition | 697 | 0.47 |
| with it | 386, 321, 564, 341 | 0.43 |

The rest were in progress on a killed gateway or on the destroyed target. With only leaders and bridges killed, none failed in five runs, and none in one run that paused and cut off the leader (longest write 1.43 s).
On eight cores that scenario failed 114 to 118 writes into v2, and 635 into etcd 3.7.

## Failures and wrong guesses

1. **A silent omission.** etcd 3.4.23 drops the deletes of its compaction revision, so its snapshot lacks them. The reader trusted the version that v2 reports, and a watch from exactly that revision
   got a transaction's put without its delete. Such a watch of v2 now ends as compacted.
2. **No lease expired in the first short test.** An import starts a branch, which v2 takes for a restart, and holds the lease clock for 6 s. That gives the bridges time, so it stayed.
3. **The checker refused a manifest** whose reserved revisions followed a jump. Its bound was 2^40.
4. **A plan without the source** is refused by the orchestrator, whose record is of the etcd protocol. The site needs none until its next migration, which the same replicas then run.

## Figures

[The manual](feature-measurements.md#etcd-to-v2) has the runs on eight cores. The first ones were on three cores of a busy machine, where the thirteen servers and the generator saturate the CPU, and others' work stalled
the disk for up to 280 ms. `stock-etcd-writes.yaml --tls`, with the targets alternating:

| Source to target | Longest write, ms | Stolen CPU |
|---|---|---|
| 3.5 to v2 | 933 (before repeated writes), **2,258**, 924, 1,512 | 0.4, 0.2, 0.2, 0.6% |
| 3.5 to 3.7 | **2,141**, **2,082**, 1,169 | 0.1, 0.4, 0.1% |
| 3.7 to v2 | 1,524 | 0.9% |
| 3.4 to v2 | **19 s, 110 failed writes and 147 lost leases** | 0.4% |

3.4 fell behind before the seed, when no v2 node ran, and recovered once v2 was the primary. That is the known overload of the gateways in front of etcd.
With kills on three cores, the longest completed writes were 5.5, 2.2 and under 1.2 s; in the first the source stalled and was detached. No other run broke an invariant.
A run with 500,000 keys reached its memory limit of 10 GiB during the verification, and was stopped.

`stock-etcd-v2-restart.yaml --scale 0.2` passed from 3.4 and from 3.5: each source was restored from v2's snapshot at a revision of 1.8e15, and rolled back to.

`cutover matrix --etcd --target-v2 --scale 0.03 --parallel 2` ran once from 3.5, on three cores, and **15 of 17 cases passed**. A kill of v2's leader cost at most 406 ms in its six faults.

| Failed case | What happened | Control |
|---|---|---|
| `etcd-007` | The source's leader was paused during the promote. The source had a stray revision when it resumed, so the rollback needed a seed and timed out. No invariant broke. | It fails in the same way with etcd 3.7 as the target. |
| `etcd-008` | A gateway was cut off for 4 s during the first seed, while etcd was the primary, and three clients lost a lease. None ended early in the store. Other processes shared the cores then, but the cause is not established. | It passed once into 3.7, and twice more into v2. |

The first attempt showed that `matrix` did not pass the flag on, and that `dev up` started the nodes without a binary. Neither path had been run before.
