# Revocations and replays that a standby must not bring into its tenure

## Problem

The mirror assumed that a standby changes only by replay. Two things break that, and both reached clients:

- An etcd leader that resumes from a pause [revokes the leases](bugs/bug-paused-standby-revokes-live-leases.md) that have
  expired in its memory. `revokeExpiredLeases` checks the leadership once for up to 500 leases, and proposes 16 at a time
  with a timeout of 7 s each. Its proposals name no term, so it forwards them to any later leader.
- After any stray revision [one more replay applies](bugs/bug-forced-rollback-keeps-failed-write.md), on another history.

## Revocations that are still queued

| Option | Result |
|---|---|
| Raise the term, as the retire does | No effect: these proposals have no term. |
| Wait after each election | A full queue takes 224 s, and the pause itself has no bound. |
| Give the standby's leases a huge checkpoint, so that they never expire | Not built. A takeover would need a bridge to clear them, 3.5 forgets them at a restart, and a cluster with checkpoints clears them at each renewal. |
| **Require that every member has been idle in the current term** | Built. |

Only a leader fills the queue, and a queue always has a proposal pending, except in the instant after one has ended. So a
member is idle if `etcd_server_proposals_pending` is 0 and `etcd_server_proposals_failed_total` is unchanged in two
scrapes, each after a linearizable read. A member that refuses connections has no queue. To fill one again, a follower
has to lead a later term. The leader's own later expiries have passed every acknowledged deadline, because sync mode
renews on both clusters.

Each orchestrator replica collects these proofs four times a second, and keeps them for the term. So a follower that fails
later delays nothing. The first version kept them in the leader's director, where an election of the orchestrator lost
them. It also refused a reattach, which gave up the protection of sync mode for no gain.

The proof is repeated before the drain, before the seal and before a takeover. It assumes that a runnable goroutine of etcd
runs within a round trip, and that refused connections at both addresses mean a stopped process, which a firewall that rejects can fake.
A pause that begins between the last check and the seal's replay is a pause of the primary's leader.

The first analysis would have let a takeover skip the proof, because it cannot wait. It waits: the alternative is a second holder.

## Revocations that have been applied

| Option | Result |
|---|---|
| Put the deleted keys back | They get new creation revisions, so a waiter would precede the holder. |
| Cancel a decided rollback by a compare-and-swap that races the seal | Not built. It needs a new log format, and does nothing for a lost target. The check before the drain leaves it only the faults that begin in the 0.2 s between that check and the seal. |
| **Wait out the longest TTL among them** | Built. Such a lease can no longer be renewed, because the standby lacks it and the log excludes a detach. |

The first version waited for every stray revocation. A simulated seed showed the cost: a client's late revocation of a lease of
100 s reached the source just before a rollback, and all clients waited that long beside a healthy target. Now only the revisions
up to the current term's proof count. A later revocation is a client's, or an expiry after the last acknowledged deadline.

While the target works, `rollback all` no longer forces a takeover onto a source with such an obstacle. The source is
detached instead, and no client notices.

Nor is a lost target given up while the source cannot apply the takeover (`BlocksTakeover`). The writes wait either way, and
without a decision a target that returns can still be detached. An obstacle that appears after the decision still excludes that.

## Revocations that have been compacted

| Option | Result |
|---|---|
| Skip them | The first version. A lock got a second holder. |
| Wait for a fixed time | etcd allows a TTL of 285 years. |
| **Refuse, until a reserved key says that they have been outlasted** | Built. The key's `mod_revision` covers every earlier revision. |

A takeover puts that key before its own compaction, and compacts at exactly that revision, so a repeated attempt passes. After any
other compaction the operator waits for the longest TTL and puts it, as `status` says. The takeover's transaction deletes it.
As with the wait, only the revisions up to the proof count.

## A misplaced replay

| Option | Result |
|---|---|
| Compare the written keys' revisions | It misses the keys that the transaction only compared. |
| Precede each replay with a transaction that reads the next revision and stops the cursor | Sound: it fails as a future revision unless a stray one exists, and the two entries are adjacent. So etcd *can* compare its own revision. Not built, because it doubles the entries, and 3.5 logs a warning for each failed one. |
| Refuse the takeover | With the target lost, only a manual restore would end the outage, and that keeps the write. |
| **Revert it, and compact** | Built. No client was told of the write, and the compaction keeps watches and reads from it. |

The takeover's transaction requires the cursor that was checked. A running mirror could fail that for ever, so the same
transaction otherwise stops the cursor, by storing a negative revision. A bridge of v0.3.0 reads that as a misplaced cursor.

## Costs

- A handover or takeover waits while a member of the standby is unreachable and has not been idle in the current term, as
  after the loss of its leader's machine. The operator can end that with `etcdctl member remove`, and `status` says so.
  A proxy that accepts connections for a stopped member has the same effect, and so does a hidden `/metrics`.
- A takeover after a stray revocation from before the proof blocks all clients for that lease's TTL. If a pause caused it,
  that is about as long as the pause. A client's late revocation can have any TTL, and counts if it coincides with an
  election of the source or a restart of the orchestrator. The simulation's deadline allows for such a wait.
- If the standby's leader is paused between a rollback's preparation and its seal, the rollback is forced and waits as above.
- If the source has compacted any stray revision from before the proof, even a harmless one, a takeover needs the operator.
- Without a fault, a handover makes two or three more reads, and a takeover one.

## Evidence

The simulation paused the standby's leader 827 times in its 720 seeds, and reverted 29 replays. It does not pause a cluster whose
handover has been decided. Random seeds caught too few of the mutations in time, so scripts in
`paused_leader_test.go` reach each rule directly.
