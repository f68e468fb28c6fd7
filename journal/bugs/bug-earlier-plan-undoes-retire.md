# An earlier plan undid a retire

**Found by** a model tester of the operator's tools. After `retire`, even `pause` with an earlier plan made the source a second primary, and a held lock was granted again. A restored orchestrator with such a plan did the same.

**Cause.** A plan with other clusters reset the site's record. The target closes the link as it retires, so the source still called itself a sync standby, and the new record answered the absent target with a forced rollback.

**Fix.** The orchestrator fences the source at retire, and the source stores that epoch (`Control.LaterEpoch`). The record keeps its keyspace and epoch across plans. No adoption goes below either, and a plan that lacks the primary is refused.

The rules for submissions changed, so the log has format 3. Expressing them in entries of format 2 was considered and dropped: an older replica would still clear the pause and the record, and diverge. The leader raises the format once every replica supports it; earlier entries replay through `submitByEarlierRules`.

**Cost.** A retired source shows as `fenced`. An older replica cannot join a raised log. A source that stays below feature version 3 is fenced without the epoch, so only the record protects it.

**Test.** `core` TestNoPlanMakesARetiredSourceThePrimary; `state` TestRetiredSourceTakesNoEpochUpToItsRetire; `orchestrator` TestEntriesKeepTheEarlierRulesUntilTheFormatIsRaised.
