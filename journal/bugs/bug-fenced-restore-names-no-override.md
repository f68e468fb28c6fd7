# No override was named for a fenced, restored target

**Found by** the random simulation. The source was destroyed, the restored target was reverted and fenced, and the orchestrator's log was wiped. No write succeeded, and `status` named no override.

**Cause.** A restore drops the link's members. Without a record or a source, nothing tied the target to the site, so it counted as foreign.

**Fix.** A fenced, restored target gives the site its keyspace if nothing else does. Only the operator's override makes it serve.

**Test.** `simulation` TestEmptiedOrchestratorNamesTheOverrideOfAFencedRestoredTarget.
