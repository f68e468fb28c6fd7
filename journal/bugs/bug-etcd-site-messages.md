# Misleading messages on a site of etcd

**Found by** model testers, and (the second) a model that followed the procedure.

1. `cutover kv` ended with `protocol of cluster 0: unknown version "etcd"`. It now refuses the site as `backup` and `member` do, and names `etcdctl`. `TestKVRefusesASiteOfEtcd` shows that.
2. A gateway that starts before `cutover init` logs `not serving`, and logged nothing once it served. Its log's last line was therefore false. It now logs `accepted the primary`; see `TestGatewayLogsTheEndOfARefusalOfItsPrimary`.
3. A repeated `snapshot seed.db` said only `file exists`. It now names both ways on; see `TestSnapshotKeepsAnExistingFileAndSaysWhatToDo`.

The same tester followed the manual literally, and found missing steps: the backup of a surviving v2 cluster, where clients go after a loss or a `cancel`, the plan's earlier id, and the data directories of a second seed. They are added.
`seed` still advises a plain `snapshot` after the standby's loss. That command asks for `--destroyed`, which must stay the operator's own statement.
