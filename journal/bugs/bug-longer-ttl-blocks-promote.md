# A lease id that was granted again with a longer TTL blocked the promote

**Found by** a model tester, with `anchor/longer-ttl-blocks-promote`.

**Symptom.** An id had 30 s and then 300 s. `promote` failed after two minutes, without a reason.

**Cause.** The standby kept the first lease. The handover slept for the second TTL, so that the renewals which only the primary had seen would run out.

**Fix.** While the standby has, or may have, the earlier lease, the new one gets that shorter TTL on both clusters, and the answer says so. The standby's lease cannot be
replaced: a revocation has no guard, and a late copy would end the new lease. A mismatch can still come from a late grant or a gateway of v0.3.0. The handover waits
up to 60 s for one, and otherwise names the lease.

**Cost.** Such a client has the shorter TTL for the life of that lease, and must use the answered one, as etcd's API requires.

**Test.** `TestLongerGrantOfAnIDHasOneTTLOnBothClusters` in `test/etcdmirror` (`external`).
