# An override under an earlier plan revived a retired cluster

**Found by** a model tester of the fixes to fencing and failure detection. After two migrations, `recover --without-orchestrator` with the first plan made a retired cluster the primary. The bridges then fenced the real one.

**Cause.** That override accepted any fenced cluster, and `retire` had begun to fence the source. Only the orchestrator checked for a later migration.

**Fix.** Both forms of the override share one check of the plan.

A model tester of this fix got past it by giving the third cluster the first one's name. The check now also refuses a plan whose target was fenced
as the standby of a sync primary, or of another instance than the plan's source. A third tester got past that with `async_reverse_mirror`
and the first source stopped, so a standby whose fence names a later epoch counts as retired too (TestStandaloneOverrideRefusesATargetThatRetiredAsAnAsyncStandby).

**Cost.** None.

**Test.** `core` TestStandaloneOverrideRefusesAnEarlierPlan and TestStandaloneOverrideRefusesAnEarlierPlanWithReusedNames.
