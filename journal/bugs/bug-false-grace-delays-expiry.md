# The first leases of a new cluster started a grace

**Symptom.** `TestLateRenewalsOfOneGroupDelayNoOtherGroupsFailover` failed once in CI: the dead leases of the healthy group all expired at 9.5 s, up to 4.6 s late. Eight reruns passed.

**Wrong guess:** that the group was counted as congested around its move. That needs three late renewals before the first deadline, and more for 4 s afterwards, from clients that nothing delayed.

**Cause.** A node samples the lease clock every 100 ms, and takes a first sample that has leases for the end of an outage, so it [holds the clock](../lease-grace.md) for 6 s. On a fast machine the recovery's end,
`init` and the first grant fit between two samples. All leases that were granted or renewed during the hold then have one deadline. The target has seen no stall, so the promote ends the hold, and they expire 5.5 s later.
The same fault had been [fixed once](../lease-deferral.md#a-restart-grace-on-a-new-cluster). The rewrite of the grace brought it back, and that fix's test missed it because the test was a race.

**Evidence.** With the first sample delayed by 1.2 s, the scenario failed in the same way: the promote came at 6.3 s, the leases expired together at 11.8 s, and the latest had last restarted at -0.04 s.
The CI run's figures give -0.1 s, and a promote at 4.0 s; its log was not kept, so that time is inferred.

**Fix.** The node also samples the last view without leases, when it publishes the first with one. No timer is involved. This covers a restore too, whose revision bump and first grant could share a sample.

| Rejected | Reason |
|---|---|
| Sample when the recovery ends, as before | Another goroutine does that, so it is still a race, and it misses a restore. |
| No grace while the clock reads 0 | It covers only a new cluster. |

**Test.** `TestLeaseGrantedBeforeTheFirstClockSampleStartsNoGrace` starts the sampling after the grant, so it fails in every run without the fix. It replaces `TestTheFirstLeaseOfANewClusterHasNoRestartGrace`.
