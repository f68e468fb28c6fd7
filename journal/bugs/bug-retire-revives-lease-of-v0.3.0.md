# A retire revived a lease that v0.3.0 had granted

**Found** by a model tester, in an upgrade during a migration from etcd. No release had it.

**How it showed.** A gateway of v0.3.0 granted a lease, every process was upgraded, and the lease was revoked. After `promote` and `retire` a renewal returned the full TTL.

**Cause.** A standby keeps an ended lease for one TTL. The cleanup ends those with a [tag or a record](../etcd-lease-records.md), and takes the others for a direct client's. v0.3.0 wrote neither.

**Fix.** In a migration without an id, the cleanup ends every lease without an anchor or a key, as v0.3.0 did. Exactly those migrations can have such leases: a seed with an id is refused while a gateway lacks it, and v0.3.0 cannot have one.

Writing records for the existing anchors at the upgrade would not do, because a lease can end before it.

**Cost.** In such a migration, a direct client's lease without keys is still revoked, or delays the retire.

**A second find** of the same tester: an orchestrator of v0.3.0 fails its verification once a newer gateway has stored a record, because it refuses every reserved key that it does not know. Released code cannot be changed, and the records fix a wrong answer, so the upgrade has an order now: orchestrators first.

**Test.** `TestRetireAfterAnUpgradeFromEtcdRevivesNoLease`, with the real v0.3.0.
