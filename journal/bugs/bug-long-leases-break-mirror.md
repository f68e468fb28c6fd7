# A bridge's pass over long leases let short ones expire

**Found by** a model tester, with `anchor/long-leases-break-mirror`. With 60,000 leases of an hour, 20 of 5 s expired on the restored target, so every seed failed.

**Cause.** A bridge renewed no lease again until its pass over all due leases had ended.

**Fix.** It renews [2,000 at a time, by their deadlines](../etcd-renewals.md#the-bridges). A backlog takes about a third longer, because the anchors are listed in between.

**Test.** `TestShortLeasesOutlastTheRenewalOfManyLongerOnes` in `internal/cluster/etcd`.
