# For --target-v2, with --scale 0.2 on a small machine: the detached v2 primary restarts, so its revision is bumped. The
# source is seeded from v2's snapshot and rolled back to, and v2 restarts again after the retire.
stock_etcd: true
gateway_count: 2
compaction_interval_s: 10
keyspaces:
  state: {key_count: 20000, prefix_count: 100, value_bytes: {128: 60, 512: 30, 2048: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 20, value_bytes: {256: 1}, zipf_exponent: 0.5}
  mutex_locks: {key_count: 20, zipf_exponent: 1.0}
groups:
  group_1:
    client_count: 24
    client_lifetime_s: 60
    operations:
      - {type: get, keyspace: state, rate_per_s: 50}
      - {type: put, keyspace: state, rate_per_s: 850}
      - {type: cas, keyspace: state, rate_per_s: 100}
      - {type: delete, keyspace: state, rate_per_s: 30}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 20, duration_s: 0.1}
    watches:
      - {keyspace: services, scope: prefix, watch_count: 24}
      - {keyspace: state, scope: key, watch_count: 24}
    leases:
      - {keyspace: services, lease_count: 100, ttl_s: 10}
steps:
  - {action: wait, duration_s: 2}
  - {action: seed, timeout_s: 60}
  - {action: promote, timeout_s: 30}
  - action: wait
    duration_s: 12
    events:
      - {action: kill, target: old_cluster, offset_s: 1, duration_s: 8}
      - {action: kill, target: new_cluster, offset_s: 5, duration_s: 0.1}
  - {action: wait, duration_s: 3}
  - {action: seed, timeout_s: 30}
  - {action: rollback, target: all, timeout_s: 30}
  - {action: wait, duration_s: 3}
  - {action: promote, timeout_s: 30}
  - {action: retire, timeout_s: 60}
  - action: wait
    duration_s: 8
    events:
      - {action: kill, target: new_cluster, offset_s: 1, duration_s: 0.1}
limits:
  max_write_latency_ms: 2000
  max_failed_write_count: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  max_compacted_watch_count: 0
