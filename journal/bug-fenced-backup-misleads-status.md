# Without an orchestrator, `status` advises restoring a healthy target

**Found by** a model tester of the orchestrator's fixes. After a retire, the source was restored from a backup of v0.1.0, and a bridge fenced it. `status` then called the site blocked, because the target had "lost the keyspace".

**Cause,** from reading. Without a record, `getKeyspace` takes the source's id, and such a backup has another one. The report is right again once an orchestrator runs, and both forms of `recover` are refused.

**Open.** No fix was tried. Ignoring a fenced source's id is the candidate, but the same function decides adoptions.

**Test.** `core` TestStatusWithoutARecordIgnoresTheKeyspaceOfAFencedBackup, an expected failure.
