# The planned keys, leases and writes of zorvanne-site.yaml on unmodified etcd: 2,000,000 keys, 60,000 leases and 8,000
# writes/s. The operator takes five minutes from the snapshot to its restore. Each member needs its own disk, with 10 GB.
stock_etcd: true
restore_delay_s: 300
gateway_count: 3
compaction_interval_s: 300
keyspaces:
  state: {key_count: 1900000, prefix_count: 10000, value_bytes: {128: 60, 512: 30, 2048: 9.9, 65536: 0.1}, zipf_exponent: 0.6}
  config: {key_count: 40000, prefix_count: 400, value_bytes: {256: 90, 4096: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 2000, value_bytes: {256: 1}, zipf_exponent: 0.5}
  mutex_locks: {key_count: 200, zipf_exponent: 1.0}
groups:
  group_1:
    client_count: 2000
    client_lifetime_s: 3600
    operations:
      - {type: get, keyspace: state, rate_per_s: 1000}
      - {type: put, keyspace: state, rate_per_s: 6300}
      - {type: put, keyspace: state, rate_per_s: 80, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 1200}
      - {type: delete, keyspace: state, rate_per_s: 200}
      - {type: put, keyspace: config, rate_per_s: 20}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 200, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 6000}
      - {keyspace: config, scope: key, watch_count: 2000}
      - {keyspace: services, scope: prefix, watch_count: 2000}
    leases:
      - {keyspace: services, lease_count: 40000, ttl_s: 10}
      - {keyspace: services, lease_count: 20000, ttl_s: 30}
steps:
  - {action: wait, duration_s: 20}
  - {action: seed, timeout_s: 1200}
  - {action: wait, duration_s: 10}
  - {action: promote, timeout_s: 60}
  - {action: wait, duration_s: 15}
  - {action: rollback, target: all, timeout_s: 60}
  - {action: wait, duration_s: 10}
  - {action: promote, timeout_s: 60}
  - {action: wait, duration_s: 10}
  - {action: retire, timeout_s: 180}
  - {action: wait, duration_s: 10}
limits:
  max_write_latency_ms: 2000
  max_compacted_watch_count: 0
