# A stalled handover of etcd blocked revocations, and then all writes

**Found by** model testers. The orchestrators stopped during a drain, or a rollback waited for a lost member. Revocations
then waited for good, and 16 of them blocked every write of a gateway.

**Cause.** Only the handover ended a drain, and a held revocation kept a write slot.

**Fix.** A gateway [ends a drain](../etcd-held-calls.md) that is 1.5 s old, and revocations have their own slots.

**Cost.** A slower handover drains again.

**Tests.** `etcdmirror` TestDrainWithoutAnOrchestratorHoldsNoRevocationForGood,
TestRollbackThatWaitsForAMemberHoldsNoRevocationForGood and TestHeldRevocationsTakeNoSlotOfOtherWrites.
