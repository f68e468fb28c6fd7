# Renewals of an ended lease kept its id occupied

**Found by** a model tester, with `mirror/renewal-blocks-chosen-lease-id`.

**Symptom.** A lease ended just before a promote. Its client renewed before each new grant, and every grant was refused.

**Cause.** Outside a cleanup the gateway answered TTL 0, but had renewed the lease without an anchor in etcd, so that never expired.

**Fix.** Whenever anchors are required, the gateway reads them first, and renews only those leases, on both clusters.

**Cost.** One more read for each 100 renewals of a batch.

**Tests.** `TestRenewalsOfAnEndedLeaseDoNotKeepItsID` in `test/etcdmirror` (`external`), and the mutation "no renewal of ended leases".
