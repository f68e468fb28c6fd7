# Without an orchestrator, `status` advises restoring a healthy target

**Found by** a model tester of the orchestrator's fixes. After a retire, the source was restored from a backup of v0.1.0, and a bridge fenced it. `status` then called the site blocked, because the target had "lost the keyspace".

**Cause.** Without a record, `getKeyspace` took the source's id, and such a backup has another one. An orchestrator with an empty log
gave the same advice, and never adopted the site.

**Fix.** The id of a source does not count if it is fenced at an earlier epoch than the target, and the target's link names it.
If the link has another instance or none, the source must also have no link of its own. Ignoring every fenced source was rejected:
a plan that lists another site's target by mistake would adopt that site.

**Cost.** None.

**Test.** `core` TestSiteWithoutARecordIgnoresTheKeyspaceOfAFencedBackup. On real processes, `status` now shows the retired site, with no orchestrator and with an emptied one.
