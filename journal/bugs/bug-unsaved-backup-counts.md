# A backup that was never saved counted as the last one

**Found by** a model that reviewed the metrics.

**Symptom.** `cutover_node_last_backup_timestamp_seconds` advanced although the command had failed to write its file.

**Cause.** The node set it after sending the last block.

**Fix.** `cutover backup` reports its verified file to every node of the keyspace, so one node's restart no longer loses
the value. Nothing else sets it.

**Cost.** `etcdctl snapshot save` no longer counts: etcd's call has no acknowledgement, so a node cannot know that its
file exists. A lost report makes the backup look older, never newer.

**Test.** `cli` TestOnlyASavedBackupIsReportedToTheNodes; `store` TestUnsavedBackupIsNotTheLastBackup.
