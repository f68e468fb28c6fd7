# Counterexamples to the first design of the etcd mirror

The first design had the guarded replay and the fence of [the present one](etcd-mirror-protocol.md). It reconciled leases between the seal and an "open" message from the orchestrator,
marked ended leases with tombstones, and left the standby's renewals to the bridges.

These cases were found by reading. The first design itself was never simulated. The last column names the mutation in `test/mutation/etcd_mirror_test.go`
that removes the correction, and then fails the simulation. P is the primary and Q the standby.

| | Sequence | Damage | Correction | Mutation or test |
|---|---|---|---|---|
| 1 | In sync mode the bridges stall on Q. P acknowledges renewals, which need only a valid cursor. The lease expires on Q, P is destroyed, and Q takes over. | two holders | Gateways renew on both clusters. | renewal on the standby |
| 2 | A proposal with a grant is delayed. etcd holds one for as long as the member has no leader. Q becomes the primary, and the lease ends there. The grant arrives, and the former holder's renewal succeeds. | two holders | anchors | anchor of a renewal; anchor of a put |
| 3 | A tombstone needs the cause of a delete, and an event has none. The bridge must ask P, whose `LeaseLeases` is not linearizable, and which may be gone. A lease without keys ends with no event at all. | an ended lease returns | anchors | as 2 |
| 4 | A reconciliation revokes a surplus lease. The revocation has no guard, and arrives after a client has reused the id. | a lease ends early | Nothing but a client revokes. | |
| 5 | P seals at S, and a lease expires there at S+1. A bridge replays S+1 on Q, whose cursor is still valid at S, after Q has opened and renewed that lease. | a lost lock, or a foreign write | The seal's replay closes the cursor. | closed cursor |
| 6 | Writes continue between the seed's transaction and the snapshot, so the cursor's `mod_revision` is below the snapshot's revision. Taking Q's own revision instead hides an expiry since the restore. | no progress, or silent divergence | The snapshot's revision is published in the epoch. | revision of the snapshot |
| 7 | P has sealed, and Q cannot be reached. Unsealing needs proof that Q passed S without the seal, and there is none. | no primary | A handover is sync to sync, so P takes over alone. | takeover removes the cursor |
| 8 | A detach, and then a new sync epoch. Q's cursor is valid but behind, and its leases lack the renewals of async mode. P is destroyed. | lost writes, two holders | readiness | takeover needs a ready standby; renewal before readiness |
| 9 | A gateway's watch changes cluster at S, but a takeover has no S in the stream that it reads. | events that never happened | Each batch is confirmed like a read. | confirmation of events |
| 10 | The orchestrator dies between the seal and "open". Even alive, it renews every lease there. | a write delay without a bound | no open step | |
| 11 | Before 3.4.34 and 3.5.16, a lagging watch omits the deletes of the revision at which a compaction ends. With a put in that revision there is no gap to notice. | silent divergence | After each batch the reader checks that the revision before it is readable. | `TestReaderRefusesTheRevisionOfACompaction`, which fails on 3.4.23 without the check |
| 12 | A range delete of millions of keys is replayed as one delete each. A proposal has no size check, but some releases of 3.4 and 3.5 cannot read a log entry of 10 MiB back (recalled, not tested). | a standby that cannot restart | Runs become ranges, checked by a count on P; the limit is 8 MiB. | `TestOddRevisionsAndStrayWrite` |

## What held

No sequence was found against the two comparisons of the guard, or against concurrent bridges, or against replays that are delayed across links. A link's number never returns,
and a cluster is seeded again only after the other's cursor for it is closed or gone. Elections only lengthen leases. The rule that a cached cursor permits stale reads is right.

## Wrong guesses in the corrected design

The simulation found no safety violation in it, and two livelocks. Both come from a client that reuses a lease id with a longer TTL. The standby still has the earlier lease, so its grant fails
and it keeps the shorter TTL.

1. The renewal pass refused such a lease, and the pass before the seal shared that code. After one handover the short lease was on the primary, and every later handover was refused. Only readiness needs the check.
2. Refusing readiness until the lease ends never finished while its holder lived. Renewals in sync mode answer with the shorter TTL, so only the earlier ones matter. The step now waits one anchor TTL for them to run out.
