# An import after a revision bump made watches skip every event

**Found by** a model tester.

**Symptom.** Stopping the target caused a forced rollback after the backup. The import continued at revision 2, far
below what clients had seen: watches were silent, and gateways answered nothing.

**Cause.** An import kept the keyspace id and continued at the file's revision. A revision bump is no write, so the
operator's statement was true.

**Fix.** The import of a backup of this store ends with a gap to the clock, computed as for a restore. Earlier positions
stay valid, and one inside the gap reads as compacted. A snapshot of stock etcd, which has no bumps and gets a new
keyspace id, still continues at its revision.

**Cost.** Revisions after such an import are not consecutive with the file's. TestImportKeepsEveryRevisionAndLease
asserted that they were, and now asserts the exact bump.

**Test.** `backup` TestImportOutranksABumpAfterTheBackup.
