# A full cluster could be neither detached nor rolled back

**Found by** a model tester. In a migration from etcd, reads and renewals failed for good once a full v2 primary had lost its source, or both etcd
clusters had reached their quotas. A full etcd target also refused a rollback that `status` showed as available.

**Cause.** Each step is a put of the epoch key.

**Fix.** Steps [pass the limit](../etcd-full-clusters.md). `status` also names a standby that has the alarm.

**Cost.** On etcd that needs the orchestrators to reach the peer addresses.

**Tests.** `etcdmirror` TestFullClusterTakesEveryRecovery, TestFullTargetHandsOverToTheSource and
TestFullEtcdTakesAStepAndNoOtherPut; `store` TestFullDatabaseAcceptsOnlyTheStepsOfAMigrationFromEtcd.

**Script.** In later runs the target always filled first, and the source stayed just below its quota, which failed the setup
of `full-clusters-block-reads`. Its copy now raises the source's alarm after the burst. It still shows the bug without the fix.
