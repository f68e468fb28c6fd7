# 4,000 stock etcd clients list the source and the gateways, and all retired nodes are killed at once. The writes in
# progress on them fail. Their limit is the load of 1 s, and each must fail within the limit on writes.
keyspaces:
  data: {key_count: 100000, prefix_count: 500, value_bytes: {200: 1}, zipf_exponent: 0.6}
  members: {key_count: 0, prefix_count: 100}
  locks: {key_count: 100}
groups:
  workers:
    client: etcd
    client_count: 4000
    client_lifetime_s: 3600
    operations:
      - {type: put, keyspace: data, rate_per_s: 1000}
      - {type: get, keyspace: data, rate_per_s: 2000}
      - {type: lock, keyspace: locks, rate_per_s: 20, duration_s: 1}
    watches:
      - {keyspace: data, scope: key, watch_count: 20000}
    leases:
      - {keyspace: members, lease_count: 4000, ttl_s: 10}
steps:
  - {action: seed, timeout_s: 60}
  - {action: cutover, target: all, timeout_s: 60}
  - {action: promote, timeout_s: 10}
  - {action: retire, timeout_s: 20, keep_processes: true}
  - action: wait
    duration_s: 15
    events:
      - {action: destroy, target: old_cluster, offset_s: 1}
limits:
  max_write_latency_ms: 2000
  max_failed_write_count: 1000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  max_compacted_watch_count: 0
