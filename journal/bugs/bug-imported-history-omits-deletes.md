# A watch of an imported compaction revision omitted its deletes

**Found by** a model tester.

**Symptom.** After a migration from etcd 3.4.23, a watch from exactly the compaction revision got the put of that
revision without its delete.

**Cause.** Before 3.4.34 and 3.5.16 a compaction discards the deletes of its own revision, and the import kept that
revision watchable.

**Fix.** The import of a file without a storage version, which etcd writes from 3.6 on, records that revision. Seeds and
backups carry it, and a watch that starts there ends as compacted. Raising the compaction revision instead would have
refused the read at it, and is impossible if it is the last revision.

**Cost.** The file does not name its patch release, so that one watch is refused after 3.4.34 and 3.5.16 too. An import
by v0.3.0 has no such record until its next compaction makes it needless.

**Test.** `backup` TestImportRefusesAWatchOfARevisionThatMayLackItsDeletes.
