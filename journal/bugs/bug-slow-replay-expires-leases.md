# Renewals waited for the replay of a large delete

**Found by** the etcd fault matrix: `etcd-load-003` and `-004` lost leases of 10 s after a delete of 100,000 keys in sync mode.

**Cause.** A renewal reads its anchor, and that read waited until the standby had the primary's current revision. In one run on busy cores the primary applied the delete in 3 s, the bridge got it 2 s later, and the standby took 3 s more. Renewals waited for the sum.

**Fix.** A live lease's answer has been true since its anchor and the epoch key were last written, so it waits only for that revision. It still needs a new read of the standby, which excludes a takeover.
The answer carries the standby's position, which no revision that any gateway has released exceeds. A renewal that finds an anchor absent waits as before, and so does its batch.

**Control.** The longest gap between two answers around such a delete, with three members in each cluster, all on three cores, six times each:

| | Renewals, s | Puts, s |
|---|---|---|
| Plain etcd, one cluster | 0.4 to 0.6 | 0.5 to 0.6 |
| Sync mode, before | 2.5 to 3.7 | 2.5 to 3.9 |
| Sync mode, after | 1.2 to 1.6 four times; **3.7** and **4.5** | 2.7 to 4.5 |

**What remains.** That is still worse than plain etcd. A renewal waits while either cluster applies the delete, and the two long gaps were not traced. `TestRenewalWaitsForNoRead` and `TestKnownIssueSlowReplayDelaysEveryClient` stay expected failures.

**Test.** `TestLiveLeaseIsRenewedDuringASlowReplay` in `test/etcdmirror`.
