# The protocol between two unmodified etcd clusters

## Problem

Unmodified etcd cannot be told a revision, has no fence that leaves a mirror working, and hides grants, renewals and the cause of a delete from Watch.
The promises must hold all the same. A first design had passed an end-to-end run without a gateway, locks, elections or a second bridge.
It was read against etcd 3.7.4's source on the assumption that it was wrong, and then simulated. [Its counterexamples](etcd-mirror-counterexamples.md)
led to the protocol below, which is `internal/cluster/etcd`.

## Reserved keys

Every key from sixteen `0xff` bytes and `cutover/` upward is reserved. A prefix in the middle of the keyspace would split a clipped range in two. The low end
would forbid keys such as a big-endian 0.

| Key | Value | Mirrored |
|---|---|---|
| epoch | number, primary, mode, tenure, link, the snapshot's revision | yes |
| cursor | link, last replayed revision or 0, closed | no |
| one anchor for each lease, attached to it | the TTL | yes |
| [one record](etcd-lease-records.md) for each lease id that no gateway has chosen | the last requested TTL | yes |

## Rules

**Replay.** Revision r is one transaction: if the cursor's value and `mod_revision` both say r-1, apply the events and put the cursor. A link's first replay compares
only the value. An anchor's put is preceded by a grant. A stray revision lets one more replay apply, which leaves the cursor *misplaced*: its value and `mod_revision` differ.

**Primary.** A cluster is the primary if its own epoch names it and its cursor is not misplaced. A gateway polls both clusters and follows the highest such epoch.
The orchestrator tells it nothing, so a restarted gateway needs no state and the orchestrator is not on the write path.

**Fence.** A write is nested in a comparison of the epoch's value. Every other call is sent as it is, and followed by a linearizable read that must show the same epoch.
That one rule covers reads, refusals, lease calls and each batch of a watch.

**Release.** In sync mode a result also waits for a read of the standby, begun after the request arrived, whose cursor has reached the result's revision.
A later async epoch of the same tenure releases it too. Another tenure abandons it: a read is repeated, and a write has an unknown outcome.

**Leases.** A lease exists for clients exactly while its anchor does. A grant is etcd's grant, a fenced put of the anchor, and a renewal. A put with a lease is nested in a
comparison of the anchor. A renewal is answered from the anchor, and in sync mode goes to both clusters. Bridges renew the anchored leases of whichever cluster is not the primary,
and do not revoke there: a lease without an anchor has no keys, and expires without a revision. [Raft's term](bugs/bug-late-grant-revives-lease.md) fences their grants before a retire drops the anchors.

**Compaction.** A gateway holds it until the standby's cursor has passed it, and then compacts both clusters.

| Transition | One transaction on | Also |
|---|---|---|
| seed | the primary | starts a link, and puts the cursor that the snapshot carries to the standby |
| snapshot | the primary | publishes the snapshot's revision, and deletes the primary's cursor |
| follow | the primary | once every member of the standby runs at that revision |
| sync | the primary | Once the standby has replayed it, all its leases are renewed once. If it still has no stray revision, it is **ready** until a detach. |
| drain | the primary | follows a renewal of all the primary's leases; gateways hold revocations |
| handover | the primary | needs a ready standby; names it, in sync mode, and puts the reverse link's cursor. Its replay closes the old cursor. |
| detach | the primary | async mode |
| takeover | the source | needs a ready standby; deletes the cursor |

A promote is sync, drain, handover. A rollback is drain, handover, detach. A forced rollback is a takeover by the source. So is the cancellation of a handover, by the sealed cluster.
[The orchestrator](etcd-mirror-integration.md) logs each change of the primary or of the promised mode first. The steps between compare the epoch's value, and only the source takes over.

## Why it is safe

While the standby is ready, both clusters hold every released revision, and every lease until the deadline that its holder was told. A takeover deletes the cursor on which the other cluster's
releases depend, so at most one of them releases. A handover is sync to sync, so either may take over during it. The only pair that could make two primaries is a detach and a takeover, and the log admits one of them. [A ballot](bugs/bug-lost-decision-between-etcd-clusters.md) fences what a log has lost.

The bridges' renewals, the drain and the renewal before the seal serve liveness only. Without them a standby gets a stray revision, which costs a seed.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which leases exist | anchors | Reconciliation at the switch, with tombstones: three counterexamples, and work for every lease while writes wait. Anchors cost a revision for each grant and for each end of a lease without keys, and a key for each lease. |
| The standby's deadlines | renewals on both clusters in sync mode | Renewing all at the switch: too late for a takeover. An empty Raft entry restarts all TTLs, but has no reply, needs peer access, and respects lease checkpoints. |
| Opening the new primary | its replay of the seal | A message from the orchestrator: a crash there stops all writes. |
| Form of the code | pure decisions, and sequential drivers over injected clusters | Drivers as explicit state machines. Safety lies in the order of their calls, so the simulation runs the drivers themselves as coroutines. |

## Evidence

These figures are from a prototype that logged every step, and took them at random. [The simulation now runs the orchestrator](etcd-mirror-integration.md#evidence).

`go test ./test/etcdmirror` ran 360 seeds of about 30 simulated seconds: three gateways, two bridges, two orchestrators that share only the log, and fifteen clients.
Faults are loss, duplication, delays of up to 8 s, restarts, pauses, cuts, elections, stray writes, automatic compaction and a destroyed cluster. Every answer is computed again from the last primary's history.
Every eighth seed has no fault, and must pass 24 handovers on one seed with no failed call and none over 2 s. Seeds 1 to 4,000 pass, with 26,402 handovers, 8,364 takeovers and 2,574 destroyed clusters.
The longest call without a fault took 1.13 s.

Each of 26 mutations is caught. Two were missed at first, and one was masked. A stray write never fell between the last check and the seal's replay, so faults are now aimed at decisions.
Without the comparison of `mod_revision` the mirror ran on at shifted revisions and no client noticed, so the checker now names that. One holder with a reused lease id was too few.

The model agrees with etcd 3.4.23, 3.5.36, 3.6.17 and 3.7.4 on 2,000 random calls and one expiry. It is one linearizable store, so it has no lagging member or deposed leader.
Its elections, and the wait of an overdue renewal, come from etcd's source and are not compared.

## Weaker than on v1 and v2

- A client that bypasses the gateways is not fenced. Its write to a standby stops the mirror. Its put with an unanchored lease on the primary stalls the mirror.
- A takeover after a stray revision may keep one unacknowledged write whose condition no longer held.
- A write whose call to etcd fails, or that a takeover overtakes, has an unknown outcome. Nothing deduplicates it.
- A grant takes a revision. A chosen lease id may be refused for one TTL after a handover, and a reused one may be renewed for the shorter TTL of its predecessor.
- A handover restarts all TTLs, so a dead holder's lock can last up to two TTLs. etcd's own early expiries, such as by a deposed leader, pass through.
- A transaction that deletes an open-ended range and puts a key in it is refused as a duplicate key. Plain etcd accepts it through a gap in that check, which clipping closes.
- A revocation that is delayed past a handover, or bridges that stall for a TTL, cost a seed. In sync mode writes wait until the detach.
- A revision whose replay exceeds 8 MiB costs a seed. That takes the end of a lease with about 100,000 keys that lie between other keys.
