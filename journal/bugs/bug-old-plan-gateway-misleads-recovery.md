# A gateway with an earlier plan misled a recovery

**Found by** a model tester.

**Symptom.** In a second migration the target was cut off, and the orchestrator detached the source, the only cluster
that the gateways reached.

**Cause.** A gateway computed `ReachesOnlyTarget` from its own plan, whose target had become the source. Its member list
judged the source by the planned target in the same way.

**Fix.** Both come from the replicated state. A link's members are ordered by role, so no new status field is needed,
and an older orchestrator gets the right value too. Until the next link opens, the report concerns the previous one, so
an override ignores it as a witness. A gateway that the topology lists also names the topology's other gateways. Listing
them unconditionally was tried first, and gave a gateway with a newer plan the earlier ones.

**Cost.** None. A gateway of v0.3.0 still reports by its plan.

**Test.** `gateway` TestGatewayWithAnEarlierPlanReportsThePresentTarget and
TestGatewayListsItsPlannedSourceOnlyWhileTheSiteHasIt; `core` TestGatewayOfThePreviousLinkIsNoWitnessOfTheNextTarget.
