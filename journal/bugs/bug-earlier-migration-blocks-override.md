# The previous migration was taken for a later one

**Found by** a model tester of the fixes to fencing and failure detection. Under the next plan, the primary was restored from before its retire, and the orchestrator was empty. Both forms of the override were refused.

**Cause.** Any link to a cluster outside the plan counted as a later migration.

**Fix.** The override accepts a source that has restarted as the promoted target of another migration, if the planned target holds no copy. `status` names it.

**Cost.** The cluster does not resume unaided, because its former source may have taken authority back.

**Test.** `core` TestOverrideAcceptsASourceFromBeforeThePreviousRetire.
