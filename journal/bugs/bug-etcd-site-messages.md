# Two misleading messages on a site of etcd

**Found by** a model tester (the first), and a model that followed the procedure (the second).

1. `cutover kv` ended with `protocol of cluster 0: unknown version "etcd"`. It now refuses the site as `backup` and `member` do, and names `etcdctl`. `TestKVRefusesASiteOfEtcd` shows that.
2. A gateway that starts before `cutover init` logs `not serving`, and logged nothing once it served. Its log's last line was therefore false. It now logs `accepted the primary`; see `TestGatewayLogsTheEndOfARefusalOfItsPrimary`.
