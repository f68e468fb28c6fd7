# A whole migration between two unmodified etcd clusters, a rollback and a second promote, sized for two cores.
stock_etcd: true
gateway_count: 2
compaction_interval_s: 15
keyspaces:
  state: {key_count: 19000, prefix_count: 100, value_bytes: {128: 60, 512: 30, 2048: 10}, zipf_exponent: 0.6}
  config: {key_count: 400, prefix_count: 10, value_bytes: {256: 90, 4096: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 50, value_bytes: {256: 1}, zipf_exponent: 0.5}
  leader_locks: {key_count: 10}
  mutex_locks: {key_count: 5, zipf_exponent: 1.0}
groups:
  billing: &group
    client_count: 50
    client_lifetime_s: 200
    operations:
      - {type: get, keyspace: state, rate_per_s: 40}
      - {type: get, keyspace: config, rate_per_s: 10}
      - {type: range, keyspace: services, rate_per_s: 2, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 18}
      - {type: put, keyspace: state, rate_per_s: 1, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 4}
      - {type: delete, keyspace: state, rate_per_s: 1}
      - {type: put, keyspace: config, rate_per_s: 0.5}
      - {type: lock, keyspace: leader_locks, rate_per_s: 1, duration_s: 3600}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 2, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 300}
      - {keyspace: config, scope: key, watch_count: 100}
      - {keyspace: services, scope: prefix, watch_count: 100}
    leases:
      - {keyspace: services, lease_count: 50, ttl_s: 10}
      - {keyspace: services, lease_count: 25, ttl_s: 30}
  routing: *group
steps:
  - {action: wait, duration_s: 4}
  - {action: seed, timeout_s: 120}
  - {action: wait, duration_s: 4}
  - {action: promote, timeout_s: 60}
  - {action: wait, duration_s: 6}
  - {action: rollback, target: all, timeout_s: 60}
  - {action: wait, duration_s: 6}
  - {action: seed, timeout_s: 120}
  - {action: promote, timeout_s: 60}
  - {action: wait, duration_s: 6}
  - {action: retire, timeout_s: 90}
  - {action: wait, duration_s: 4}
limits:
  max_write_latency_ms: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  max_lease_expiry_delay_ms: 60000
  max_compacted_watch_count: 0
