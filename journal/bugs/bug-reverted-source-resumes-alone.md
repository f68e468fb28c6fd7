# A reverted standalone primary resumed by itself

**Found by** a model tester, on real processes, in three forms. A reverted primary served without 20 acknowledged writes, and gave a lock two holders. A source that was reverted after the retire served beside the target.
A new client that missed the target for 0.9 s read from that source, and wrote to it.

**Cause.** A standalone primary resumed after 1 s unless an orchestrator or a bridge had fenced it. No orchestrator knew a site before its first step, and gateways did not fence.

**Fix.** `init` registers the site, and a registered source waits for the orchestrator. Gateways fence, and they and the bridges keep a watermark. [The decision](../witnesses.md) has the cost, and the case without a witness.

**Tests.** `simulation` TestRegisteredSourceIsNoSecondPrimary, TestRegisteredSourceThatLacksWritesWaitsForTheOperator, TestCancelEndsTheRegistration and TestBridgeFencesARevertedStandalonePrimary;
`replication` TestWitnessFencesOnlyARestartThatHasLostChanges; `cli` TestInitRegistersTheSource and TestGatewayFencesARevertedPrimary.
