# Writes to a former primary blocked their gateway for a minute

**Found by** a model tester. The disks of a v2 target stalled under 24 puts without a deadline. After the forced rollback, that
gateway refused writes for 41 s.

**Cause.** A gateway cancelled only the calls to a member that answered no probe.

**Fix.** It [cancels every call](../etcd-held-calls.md) to a former primary, 1 s after the new one has left sync mode.

**Cost.** A write that a slow former primary would have refused later now has an unknown outcome.

**Test.** `etcdmirror` TestWritesThatWaitForAFormerPrimaryEndAndFreeTheirSlots.
