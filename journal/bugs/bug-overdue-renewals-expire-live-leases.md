# Overdue leases held up other clients' renewals

**Found by** a model tester, with `mirror/overdue-renewals-expire-live-leases`. After a link had delayed the renewals of 12,000 leases for their TTL, other clients of that gateway lost 35 to 200 of 200 leases.

**Cause.** etcd holds the renewal of an overdue lease until its revocation. The gateway merged all clients' renewals into eight batches, and answered each as a whole.

**Fix.** `Renewer` ends a batch once etcd has shown an overdue lease in it, and lets only that lease's request wait. [The options, numbers and limits](../etcd-renewals.md#overdue-leases).

**Cost.** An inspection for each unknown lease of such a batch, and a table of up to 524,288 hints. The answer for an overdue lease can come about 0.5 s later.

**Tests.** `TestOverdueLeasesDelayOnlyTheirOwnRequests`, `TestRenewalWaitsForOnlyOneSlowBatch` and `TestSlowStateReadDoesNotHoldBackTheNext` in `internal/cluster/etcd`.
