# A backup and a restore needed the newest feature version

**Found by** a model tester.

**Symptom.** After the servers' upgrade, the previous release's `cutover backup` refused each file, while the metric
showed a fresh backup. A restore during a rolling upgrade made every older gateway and bridge exit.

**Cause.** A backup stated its cluster's feature version as its requirement, and a restore gave its image the build's.

**Fix.** A backup requires version 4, and records its cluster's version separately. A restore continues at that one, or
at 4 if it is unknown, and the cluster raises it as usual. The metric still counts a backup that a node has sent
completely, because `etcdctl` confirms nothing.

**Cost.** The restored nodes must still run this release, for [the single writer](bug-concurrent-restores-diverge.md).

**Test.** `backup` TestBackupNeedsFeatureVersion4AndItsRestoreRaisesNoVersion.
