# A restarted orchestrator did not fence an overridden async primary

**Found by** a model tester of the fixes to fencing and failure detection. After an override, the orchestrator restarted and reached only the former primary. Both clusters acknowledged writes.

**Cause.** Before an adoption, only a standalone primary was fenced.

**Fix.** A running async primary is fenced too, if the log has applied a later epoch and names the other cluster.

**Cost.** None: the adoption would have led to the same fence.

**Test.** `core` TestRestartedOrchestratorFencesAnOverriddenAsyncPrimary.
