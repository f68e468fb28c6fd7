# A gateway crashed old releases of etcd

**Found by** a model tester. A range through a gateway reached its deadline on etcd 3.5.4, and the member panicked; two such reads ended the quorum. Above its quota, that release also refused every read of a gateway.

**Cause.** A gateway sends reads as transactions, for the fence. In etcd's source, `v3.4.22..v3.4.23` and `v3.5.6..v3.5.7` add the nil check for a failed read-only transaction (`acca4fa93e`, `c1a89973f0`), and 3.5.7 lets such transactions pass the quota (`378ad6b517`).

**Fix.** A member's probe fails on an earlier release, so no process sends it a transaction. A gateway exits if that holds for the whole source, and `preflight` and the first `seed` refuse. All name the patch release.

A cluster that already has the epoch key is admitted, and a source then gets a warning. Otherwise the upgrade of the gateways would stop a migration that v0.3.0 has begun.

| Rejected | Reason |
|---|---|
| Send ranges as ranges | State reads, lease lists and key counts are transactions too, and the quota fault would remain. |
| Require 3.4.36 and 3.5.18 | It excludes Debian's 3.4.23, for faults that have a workaround. |

**Tests.** `TestOldReleaseGetsNoTransactionUnlessItsMigrationHasBegun`. The tester's two scripts now accept one more outcome: every gateway has exited with the name of the patch release, `preflight` names it too, and no member has exited.
