# A deposed orchestrator leader could resume or fence a cluster

**Found by** a model tester, from reading. It was not shown on real processes.

**Cause.** `Resume`, `Fence` and `Discard` follow from the record, but name no epoch of it, and an election does not raise the ballot. A leader that wakes from a pause could resume a restored former primary, or fence the present one.

**Fix.** As for a route update, the driver first confirms with a quorum that it leads and that the record is current.

**Cost.** One round trip between the replicas for each such command.

**Test.** `orchestrator` TestDeposedLeaderSendsNoUnloggedCommand.
