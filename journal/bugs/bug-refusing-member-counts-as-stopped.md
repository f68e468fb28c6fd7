# A paused etcd member that refused connections counted as stopped

**Found by** a model tester. The standby's leader paused, its client address refused connections, and a `rollback all` passed the [proof of idleness](../etcd-standby-revocations.md). The leader resumed and revoked live leases.

**Cause.** A refusal at the client address counted as the end of the process. A first fix let an open peer address refute that, but took an unreachable one for closed.

**Fix.** Both addresses must refuse. A timeout or any other error proves nothing.

**Cost.** If a firewall drops the orchestrators' packets to the peer addresses, a killed member of the standby delays a handover or takeover as a lost machine does: until it restarts or is removed,
unless it was idle earlier in the term. The manual already asks for that path, which a full cluster needs.

**What remains, and why.** A firewall that rejects both addresses of a paused member sends the packets that the kernel sends for a stopped one, and a paused process sends none itself.
So the orchestrator has the same inputs in both. The only safe rule for the first is to wait for `member remove`, and then one killed leader of the source would block every forced rollback, and with it all writes.

**Tests.** `TestMemberIsStoppedOnlyIfItsPeerAddressIsClosedToo`. `TestKnownIssueRejectedMemberCountsAsStopped` is an expected failure.
