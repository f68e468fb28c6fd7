# One successful revocation ended two leases

**Found by** a model tester, with `etcd2/revocation-ends-next-lease`.

**Symptom.** A gateway was paused after etcd had applied its revocation. Another client was granted that id, and a promote followed. The gateway then revoked the new lease too.

**Cause.** After a change of epoch `Gateway.Revoke` started over, although its revocation had been applied.

**Fix.** It never sends a second one. With the same primary it only confirms the first. After a handover the outcome is unknown if a lease has that id.

**Test.** `TestRevocationEndsOneLeaseAcrossAStep` in `test/etcdmirror` (`external`).
