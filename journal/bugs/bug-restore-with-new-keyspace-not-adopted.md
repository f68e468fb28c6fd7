# The orchestrator ignored the restore of a stock snapshot

**Found by** a model tester. A site lost both clusters during a migration, and a snapshot of stock etcd was imported. Clients worked, but `status` said `BLOCKED`, and every step was refused for ever.

**Cause.** Such a snapshot gets a new keyspace id. During a migration, and after a retire, the recorded id defines the site, so the restored cluster counted as foreign.

**Fix.** A restore above the decided epoch defines the keyspace if the other cluster answers as empty.

**Rejected.** Adopting it while the other cluster is silent: that one may hold the site's keyspace, and a wrong endpoint or `import --endpoints` would then end a healthy migration.

**Test.** `core` TestRestoreWithANewKeyspaceIsReconciledBesideAnEmptyCluster.
