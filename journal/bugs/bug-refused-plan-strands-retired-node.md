# A retired node lost its gateways for good

**Found by** a model tester.

**Symptom.** A `seed` with the next plan was refused, because its processes did not run yet. A retired node without a
quorum had stored that plan's gateways, and served nobody after the real ones had restarted.

**Cause.** The orchestrator published the plan while the step waited for its gate. The node then asked only the new
addresses, so it never heard the correction. An accepted plan with a mistyped address did the same, and so did stopping
the old gateways before the new plan ran (O5).

**Fix.** A [provisional plan](../provisional-plans.md) is not published. A node keeps its previous gateways, also on
disk, until a new one has answered, and is not ready for a retire meanwhile. The orchestrator sends the topology
directly to a retired node that has neither a quorum nor a gateway. That is a command of its own, since a foreign
cluster at those addresses would log an ordinary one.

**Cost.** One field in `topology.json`, and one in `Command`.

**What remains.** Once the next migration's plan runs, the orchestrator no longer has the retired cluster as its source,
and sends it nothing. A node that never stored a topology does not know its keyspace without a quorum, so it cannot tell
whether those gateways are its own.

**Test.** `core` TestOtherClustersAreNotPublishedBeforeAnEffectInLogFormat3; `forwarding`
TestRecordKeepsItsGatewaysUntilANewOneAnswers; `gateway` TestRetiredNodeLearnsOfNewGatewaysAfterTheOldOnesHaveStopped.
