# A source restored from v0.1.0 was never fenced

**Found by** a model tester of migrations, and a model tester of the operator's tools. The source came back from the copy that the upgrade guide advises, served old data and granted a held lock.

**Cause.** That backup has no keyspace id, and each restart drew a new one, so the source counted as another site.

**Fix.** The id is the Raft instance, which every backup keeps. If an earlier release has drawn the site's id, the orchestrator and the bridges recognize the source by the instance in the record or the link.

**Cost.** In that second case the fenced source has another id, and must be emptied before a seed.

**Test.** `core` TestSourceFromBeforeTheMigrationIsFencedWithoutTheTarget; `replication` TestAnyLaterEpochFencesAnEarlierPrimary; `upgrade` TestBackupWithoutAKeyspaceGetsTheSameOneEachTime.
