# An orchestrator that restarted during a takeover left two primaries

**Found by** a model that read [an earlier fix](bug-restarted-orchestrator-spares-async-primary.md). With no bridge, and only the former primary in reach, nothing fenced that cluster. It was shown in the orchestrator's simulation, not on real processes.

**Cause.** Before an adoption, only an epoch that the log had seen applied was proof. A takeover may have been executed without that record.

**Fix.** A decided takeover ends the other cluster's earlier epochs, async or standalone.

**Cost.** If the takeover was not executed, writes wait for the new primary or an override, as they do without the restart.

**Test.** `core` TestOrchestratorThatRestartsDuringATakeoverFencesTheFormerPrimary.
