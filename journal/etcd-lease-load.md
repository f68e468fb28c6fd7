# The work for many leases on etcd

## Problem

Two promotes with 60,000 leases [collapsed](etcd-at-full-size.md), and the guess was that the standby's leader had too many jobs.
`stock-etcd-leases.yaml` has those leases and only 10,000 other keys. At scale 0.5 on six cores of a busy machine, its first promote collapsed too: writes waited over 38 s.
The leaders' metrics were read every 2 s:

| Standby's leader, 30,000 leases | Before | With the changes to the bridges and the director |
|---|---|---|
| Renewals/s in async mode; one bridge needs 3,700 | 2,800 to 10,800 | 900 to 2,100, and 8,400 when the long leases were due |
| MB/s sent, nearly all of it listings of anchors | 5.2 to 8.7 | 2.3 to 3.5 |
| Cores | 0.8 to 1.1 | 0.4 to 0.7 |
| Renewals/s in the promote | 10,000 to 18,000, repeated with each attempt | 2,700 to 8,100 |

The second run is no pass. The machine's load average reached 200, its promote was refused for a gateway without contact, and it was stopped.
The guess was also incomplete: the *primary's* leader used more CPU than the standby's, and opened up to 1,500 keepalive streams a second for 3,000 renewals.

## Options

| Question | Built | Not built, and why |
|---|---|---|
| Who renews on the standby | The bridge of rank 1 postpones a due lease of 8 s or more by a quarter of its TTL, while it sees another bridge move the cursor. Every other rank always renews, so no two can wait for each other. | Sampling remaining TTLs: the gateways' renewals of live leases would hide a dead bridge. Skipping what a gateway has renewed: a bridge cannot know that without a call for each lease. |
| How a bridge finds new leases | It renews the grants that it has replayed, and lists all anchors every 50 µs for each lease, at most every 4 s. It lists at once when a mirror starts or ends, or the other sender stops. Up to 5,000 leases nothing changes. | Listing on a follower: the inspection stalls those for seconds. `min_mod_revision`: etcd filters after it has read every key. |
| The promote's passes | 512 leases at a time, so a slow cluster slows the pass. Equal TTLs go in the bridges' order; the reverse order left one lease unrenewed for two passes. | Omitting the standby's pass: it is the proof that no lease is shorter there. |
| Streams | Only an opening that has waited 50 ms ends the released streams. Before, any did. | Fewer streams: [an earlier run](etcd-at-full-size.md) collapsed with 64. |

The bridges' renewals are no part of the safety argument, and the standby's pass still renews every lease after sync mode has begun.
A profile of both leaders was flat afterwards: gRPC, HTTP/2 and garbage collection.

## Result

`cutover bench --scenario scenarios/stock-etcd-leases.yaml --tls`, from 3.5.21 to 3.7.4, alternately on a 32-core virtual machine. Each round ran it on 20 cores and on the other 12 at once.
The changes were measured only together, and with [that to the gateways' renewals](bugs/bug-slow-replay-expires-leases.md).

| Round | Before: longest write on 20 and 12 cores, ms | Stolen | After | Stolen |
|---|---|---|---|---|
| 1 | **26,834** and **28,624**, both unfinished at 150 s | about 33% | 308 and 820 | 25% and 18% |
| 2 | 207 and 786 | 19% and 12% | 170 and 234 | 0 |
| 3 | 220 and 904 | 0 | 159 and 329 | 0 |

No finished run failed a write or lost a lease. Only round 3 had equal conditions, so this shows a shorter wait on few cores, and not that the collapse is gone. Two [runs at full size](etcd-at-full-size.md#after-the-reduction-of-the-work-for-leases) followed.

**Cost.** The second promote took 2.3 to 8.1 s, with a median of 5.5, instead of 2.3 to 3.3 s. If the sending bridge fails, a delegated lease has half of its TTL left instead of three quarters.
By a tester's reading, a bridge that replays while only its renewals fail now costs a seed, because the other takes the replays as proof that it renews. A dead connection is replaced after 5 s, so that takes a faulty proxy. It was not reproduced.
At etcd's limit of streams, a renewal can wait 50 ms longer. A lease that has ended can stay on a large standby for 4 s longer.

## The suspected regression

The skewed load and the kills had done worse after [the earlier changes to renewals](bugs/bug-renewals-collapse-etcd.md), in runs that were not alternated.
Alternated, with each run on its own 8 cores of one machine, there is no regression:

| Scenario | Before those changes | After |
|---|---|---|
| `stock-etcd-skewed.yaml` | 4 of 6 passed. Longest write 358 to 1,336 ms, staleness 1,044 to **3,156** ms. | 6 of 6. 322 to 527 ms, and 1,052 to 1,568 ms. |
| `stock-etcd-kills.yaml` | 2 of 3. One request took **2,013** ms. | 3 of 3. |

The two failed skewed runs had 1% of stolen time, and the others under 0.3%.

## What remains

- A handover that is decided more than 0.5 s after its drain renews all of the primary's leases again.
- The verification still hashes the source again. It now [outlasts a short lag](bugs/bug-verification-restarts-after-lag.md).
- Both clusters still compact at once. In sync mode a stall of either delays the clients, so taking turns would add the two stalls. That was not measured.

## Tests

`bridge_renewal_test.go` and `TestOnlyABlockedOpeningEndsReleasedStreams` in `internal/cluster/etcd`, and `TestBridgeRenewsTheGrantsThatItReplaysBetweenListings` in `test/etcdmirror`.
The scripted standby of `TestShortLeasesOutlastTheRenewalOfManyLongerOnes` now reports its late grants as a mirror would. Its counts and deadlines are unchanged.
