# stock-etcd.yaml with writes and watches that share one skewed distribution, so the keys with the most writes also have
# the most watches: about 8,000 events/s for 1,000 writes/s.
stock_etcd: true
gateway_count: 3
compaction_interval_s: 10
keyspaces:
  state: {key_count: 100000, prefix_count: 500, value_bytes: {128: 60, 512: 30, 2048: 9.9, 65536: 0.1}, zipf_exponent: 0.9}
  config: {key_count: 2000, prefix_count: 20, value_bytes: {256: 90, 4096: 10}, zipf_exponent: 1.1}
  services: {key_count: 0, prefix_count: 100, value_bytes: {256: 1}, zipf_exponent: 0.5}
  leader_locks: {key_count: 100}
  mutex_locks: {key_count: 20, zipf_exponent: 1.0}
groups:
  group_1: &default_group
    client_count: 200
    client_lifetime_s: 120
    operations:
      - {type: get, keyspace: state, rate_per_s: 400}
      - {type: get, keyspace: config, rate_per_s: 100}
      - {type: range, keyspace: services, rate_per_s: 10, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 365}
      - {type: put, keyspace: state, rate_per_s: 5, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 75}
      - {type: delete, keyspace: state, rate_per_s: 15}
      - {type: put, keyspace: config, rate_per_s: 5}
      - {type: lock, keyspace: leader_locks, rate_per_s: 10, duration_s: 3600}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 20, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 1200}
      - {keyspace: config, scope: key, watch_count: 400}
      - {keyspace: services, scope: prefix, watch_count: 400}
    leases:
      - {keyspace: services, lease_count: 200, ttl_s: 10}
      - {keyspace: services, lease_count: 100, ttl_s: 30}
  group_2: *default_group
steps:
  - {action: wait, duration_s: 10}
  - {action: seed, timeout_s: 120}
  - {action: wait, duration_s: 10}
  - {action: promote, timeout_s: 60}
  - {action: wait, duration_s: 15}
  - {action: rollback, target: all, timeout_s: 60}
  - {action: wait, duration_s: 10}
  - {action: seed, timeout_s: 120}
  - {action: promote, timeout_s: 60}
  - {action: wait, duration_s: 10}
  - {action: retire, timeout_s: 90}
  - {action: wait, duration_s: 10}
limits:
  max_write_latency_ms: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  # Each handover restarts every TTL, and the longest is 30 s.
  max_lease_expiry_delay_ms: 90000
  max_compacted_watch_count: 0
