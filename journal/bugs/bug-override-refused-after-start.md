# A direct override was refused just after its cluster's start

**Found by** CI, and by the setups of two reproduction scripts. `recover --without-orchestrator` said that the cluster reached the other one, which was stopped.

**Cause.** The [check for witnesses](bug-override-second-primary.md) reads a node's contact age, which begins at the node's start.

**Fix.** After such a refusal the command waits 1 s and decides again, from new statuses. A real contact is refused both times.

**Cost.** That second.

**Test.** `cli` TestRecoverWithoutOrchestratorAcceptsAClusterThatHasJustStarted.
