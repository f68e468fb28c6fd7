# An overload lost a live lease (partly fixed)

**Found by** [the flow control scenarios](../flow-control-results.md): one lease in one run of three, both in `flow-saturated-network` and in `flow-half-cpu`.

## Causes and fixes

**Wrong guess:** that [the deferral](../lease-deferral.md) had lapsed. A build that logged every tick, expiry and late renewal lost a lease on the saturated network at the bound of 25 s, with the deferral unbroken.
Its client had sent thirteen renewals in vain, and dialed about as many sessions. The other traced clients showed why.

| Cause | Fix |
|---|---|
| On each new session, a retried request could precede the renewal, and the watches' backlog its reply. One large segment that the network drops blocks all behind it. | After a renewal's timeout, a new session carries only renewals until one is answered, for at most 1 s. |
| A session delivered heartbeats but no renewal, and was used for 30 s. | After a renewal's timeout the client pings the node's read loop. Without an answer in 1 s, the session counts as silent. |
| A renewal times out before the stall timeout, so a client without other requests never left a node that answered none. Found by reading. | Successive renewals count as one request. |
| With too little CPU, a grant's reply came after the lease had expired. The holder cannot renew before it. | If the lease has lapsed by then, `Grant` waits for the first renewal, and grants another if it is gone. |

## `flow-saturated-network` at scale 0.04

Every run, on 4 cores of a busy machine, with at most 1.7 s of CPU time stolen. Each row adds to the previous one. A lease expires 25 s past its deadline.

| Build | Seeds | Lost | Latest renewal past its deadline, s | Renewals that ended over 15 s into a lapse |
|---|---|---|---|---|
| Before | 1, 2, 3, 3, 3 | 0, 0, **1**, 0, 0 | not logged, not logged, over 25, not logged, 24 to 25 | 582, 385, 579, 478, 559 |
| Requests wait 1 s | 3, 1, 3 | 0, 0, 0 | not logged, not logged, 15 to 18 | 525, 512, 570 |
| Watches too | 3, 1 | 0, 0 | 21, 18 to 21 | 19, 2 |
| Ping | 3, 1, 2 | 0, 0, 0 | 9 to 12, 3 to 6, 6 to 9 | 0, 1, 2 |
| All | 1, 2, 3, 2 | 0, 0, 0, 0 | 9 to 12, 15 to 18, 9 to 12, 9 to 12 | 6; 1,128; 1; 1 |

Builds and tests shared the cores, and in the first three runs of the last row two other clusters under load did.

## `flow-half-cpu`

Scale 0.1 on 4 cores lost none in three runs. A fourth, with [another order of admission](bug-overload-starves-reads.md), reached the memory limit, stalled its generator for 8 s and more, and lost 4 at the bound of 25 s.
Scale 0.2 reached the memory limit of 15 GB, its generator stalled for seconds, and it was stopped after 27 losses. The three that were traced were leases whose grant took about 30 s.
That run preceded the fix of `Grant`, and was not repeated. The original loss, on 10 cores, was never traced.

## Renewals stayed on the slowest node

Three runs of `flow-half-cpu` at scale 0.2 on 10 cores lost no lease, and needed 14 GB. Nor did one of the previous release on 5 cores. So the original loss is still not traced.
Lowering one follower's CPU priority, 8 s into the limit, produced the same symptom: single clients without an answered renewal, while the leader's clock ran.

**Cause.** The follower was serving and answered pings, but no renewal within its timeout. A client left it only at the stall timeout: 3 to 6 s, doubled up to three times, plus up to 17 s for the wait for admission that the node announced.
Renewals do not wait for admission. The latest ones timed out six times in a row, for 20 s, and only the deferral kept their leases. The previous release did not count successive renewals at all, which fits its 42 and 51 s.

**Fix.** After one timeout the next renewal goes to another node, which the client dials if necessary. Renewals stay there for 32 s, or until one times out.
Other requests do not move: with a short stall timeout for them, [a burst of writes](bug-write-burst-collapses.md) would be copied without end.

| Build | Follower's niceness | Renewals that timed out | Applied past the deadline | Latest, s | Stolen CPU time, s |
|---|---|---|---|---|---|
| Before | 7; 10 | 10,198; 2,246 | 1,183; 320 | 9.2; 3.9 | 63; 1 |
| First attempt | 7 | 834 | 0 | | 1 |
| After | 7 | 1,043 | 0 | | 97 |

**The first attempt** returned to the other node after it had timed out too, so some clients lost every second renewal.

**Cost.** When all nodes are slow, a client whose renewal times out dials in vain, with a backoff of up to 8 s plus its margin.

**Tests.** `route` TestOnlyRenewalsLeaveAnOverloadedNodeAfterOneTimeout and TestRenewalsPassTwoOverloadedNodesAndReturn.

**Runs of `3c63fa5`.** None lost a lease or broke an invariant.

| Scenario | Cores | Seeds | Stolen CPU time of 32 cores, s |
|---|---|---|---|
| `flow-half-cpu` at 0.2; four [missed the read limit](bug-overload-starves-reads.md) | 10 | 20270108 twice, 1, 2, 3 | 148, 65, 20, 5, 0 |
| `flow-saturated-network` at 0.04 | 5, and 10 in the last | 1, 2, 3, 4, 20270108 | 21, 21, 33, 29, 57 |

## Still open

The store cannot tell a delayed renewal from a crash. A lease expires if none arrives for 25 s past its deadline, or if the group's other renewals are punctual again first.

Keeping every lease whose deadline passed during a deferral was built, as "Keep a deferral until its overdue leases are renewed or have ended", and reverted. It needs no new apply rule, and `deferral-ends-before-late-renewal` then holds.
But a dead lease keeps the whole group deferred. 500 clients with a TTL of 10 s and a mean lifetime of 120 s, of which a tenth paused once for 2 s, on three busy cores with seeds 1 and 2:

| Build | Longest delay of an expiry, s | Lost leases |
|---|---|---|
| Without it | 1.4, 0.5 | 0, 0 |
| With it | **25.2, 25.3** | 0, 0 |

`split-ownership.yaml` at scale 0.02 showed no difference (0.8 and 0.9 s). So a lease of a holder that is silent for twice its TTL would be saved, and every ordinary pause would delay the group's failovers by 25 s. Any shorter bound only moves the case.

## Cost

Only after a renewal has timed out: one ping, a wait of up to 1 s for requests and watches on a new session, and possibly a dial. A `Grant` that takes longer than its TTL returns one renewal later.

## Tests

`client` TestStalledRenewalIsAloneOnANewSession, TestRenewalsLeaveASessionThatOnlyReceives, TestRenewalsLeaveAServingNodeThatAnswersNone and TestGrantReplacesALeaseThatExpiredBeforeItsReply.
`knownissues` TestLastDelayedRenewalOfAGroupFindsItsLease shows the rest.
