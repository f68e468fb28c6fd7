# An orchestrator without the source detached it

**Found by** a model tester.

**Symptom.** With only the orchestrators cut off from an etcd source, it was detached after 0.75 s. Cut off from the
target and the gateways, they forced a rollback.

**Cause.** The lag and the contact age grew with the orchestrator's own failed reads.

**Fix.** A recovery needs a lag that a successful read has proven, or a gateway's report. See [the
decision](../evidence-of-loss.md).

**Cost.** Without any gateway's report, lost contact starts no recovery.

**Test.** `etcdmirror` TestOrchestratorsOwnContactCausesNoRecovery,
TestStoppedMirrorIsDetectedByTheGatewaysOrTheOrchestrator and TestOperatorRollsBackFromALostTargetWithoutGatewayReports.
