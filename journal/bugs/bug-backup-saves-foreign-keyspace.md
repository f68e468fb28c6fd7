# A backup saved the keyspace of a foreign target

**Found by** a model tester.

**Symptom.** The planned target held an unrelated keyspace at a higher epoch. `cutover backup` replaced the site's file
with it, and exited with 0.

**Cause.** `WriteBackup` ranked the clusters by epoch, and compared no keyspace ids. A gateway's `etcdctl snapshot save`
did the same.

**Fix.** `WriteBackup` takes the keyspace. A gateway passes the one that it serves. The command passes the pin, or else
the source's if no other answers, or the orchestrator's, or that of a target which was linked to the source.

**Cost.** Without a pin and an orchestrator, the command fails if two keyspaces answer, or only a restored target does.

**Test.** `cluster` TestBackupAsksNoNodeOfAnotherKeyspace; `cli` TestBackupChoosesTheKeyspaceOfTheSite.
