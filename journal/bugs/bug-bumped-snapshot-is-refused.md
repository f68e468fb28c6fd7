# Snapshots of an etcd with a bumped revision counted as corrupt

**Found by** a model tester.

**Symptom.** After `etcdutl snapshot restore --bump-revision`, every later snapshot of that cluster was refused.

**Cause.** The bump stores an empty record, which etcd keeps for ever, and the reader refused an event without a key.

**Fix.** `ScanEvents` skips an empty record at or below the compaction revision, where `--mark-compacted` puts it.

**Cost.** None.

**Test.** `backup` TestSnapshotOfAClusterWithABumpedRevisionIsImported, on a file of etcd 3.7.
