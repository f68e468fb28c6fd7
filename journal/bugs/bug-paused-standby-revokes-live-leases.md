# A pause of the standby's etcd leader gave a lock a second holder

**Found by** a model tester, with `anchor/paused-standby-revokes-live-leases`. It was known issue E8, which named only the seed that it costs.

**Symptom.** The standby's leader was paused for 6 s, beside 48 renewed leases of 5 s. A `rollback all` or `promote` followed and returned 0.
The new primary ended live leases, and a second holder took a lock whose renewal was confirmed for up to 4.8 s more.

**Cause.** The resumed leader queues a revocation for each lease that has expired in its memory. Either they waited in that queue during the handover,
or they were applied as stray revisions, and a forced rollback kept them.

**Fix.** No cluster becomes the primary before each of its members has been idle in the current term. A takeover also waits out the TTL of each lease that a stray
revision has ended. `rollback all` no longer forces such a takeover while the target works. [The decision](../etcd-standby-revocations.md) has the options and the costs.

**What remains** is a pause of the primary's own leader, as without a migration. `TestResumedLeaderRevokesRenewedLeasesOnPlainEtcd` shows it. The audit
used to excuse the pause of any member of either cluster, and now excuses only that.

**A compacted revocation** got no wait at first, because the lease's TTL is then stored nowhere. The takeover is now refused until the operator has waited:
`TestTakeoverIsRefusedAfterACompactedRevocation`. A misplaced replay that the source has compacted still stays, unless it precedes the proof and so causes that refusal.

**Tests.** `TestHandoverWaitsOnlyForAMemberThatMayHaveLed` and `TestTakeoverOutlastsALeaseThatTheSourceHasRevoked` in `test/etcdmirror` (`external`),
`TestRollbackIsNotForcedOntoASourceWithAnObstacle`, and the simulation's paused leaders with their mutations.

**What a model tester found in this fix.**

| Find | Result |
|---|---|
| A source with `--listen-client-http-urls` has no `/metrics` at its client address. It could be promoted, and never rolled back. | The inspection refuses a member of either cluster that does not show its proposals: `TestMemberWithoutProposalMetricsIsRefused`. |
| A paused leader whose client address refused connections, as behind kube-proxy, counted as stopped. A lock got a second holder. | [Its peer address must refuse too](bug-refusing-member-counts-as-stopped.md). |
| If the machine of the source's leader is lost during the drain of a rollback, revocations wait until that member is removed. | Open. It needs the cancellation of a decided rollback. The alert `takeover_blocked` now names the member. |
| A stall of the target decided a forced rollback that waited for a lost member, and excluded every later detach. | It is not decided while it cannot be applied: `TestBlockedTakeoverIsNotDecided`. |
| The revert of a misplaced delete gives the key a new create revision, which reorders a lock's queue. | [A replay that only deletes is kept](bug-revert-reorders-lock-queue.md). |
