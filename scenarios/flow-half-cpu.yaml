# The source on about half of the CPU that it needs, for 60 s. The last third of the overload should complete at least 90%
# as many requests as the first. Use a scale that is a multiple of 0.2, so that core_count is not rounded up.
compaction_interval_s: 30
keyspaces:
  state: {key_count: 1900000, prefix_count: 10000, value_bytes: {128: 60, 512: 30, 2048: 9.9, 65536: 0.1}, zipf_exponent: 0.6}
  config: {key_count: 40000, prefix_count: 400, value_bytes: {256: 90, 4096: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 2000, value_bytes: {256: 1}, zipf_exponent: 0.5}
  leader_locks: {key_count: 1000}
  mutex_locks: {key_count: 200, zipf_exponent: 1.0}
groups:
  everyone:
    client_count: 40000
    client_lifetime_s: 3600
    operations:
      - {type: get, keyspace: state, rate_per_s: 28000}
      - {type: get, keyspace: config, rate_per_s: 11200}
      - {type: range, keyspace: services, rate_per_s: 800, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 5900}
      - {type: put, keyspace: state, rate_per_s: 80, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 1200}
      - {type: delete, keyspace: state, rate_per_s: 200}
      - {type: put, keyspace: config, rate_per_s: 20}
      - {type: lock, keyspace: leader_locks, rate_per_s: 400, duration_s: 3600}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 200, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 240000}
      - {keyspace: config, scope: key, watch_count: 80000}
      - {keyspace: services, scope: prefix, watch_count: 79960}
      - {keyspace: state, scope: prefix, watch_count: 40, max_events_per_s: 0.2}
    leases:
      - {keyspace: services, lease_count: 40000, ttl_s: 10}
      - {keyspace: services, lease_count: 20000, ttl_s: 30}
steps:
  - {action: wait, duration_s: 5}
  - action: wait
    duration_s: 60
    events:
      - {action: limit_cpu, target: old_cluster, core_count: 5, duration_s: 60}
      - {action: burst, target: everyone, rate_multiplier: 2.5, overload: true, duration_s: 60}
  - {action: wait, duration_s: 15}
limits:
  max_write_latency_ms: 2000
  max_read_latency_ms: 2000
  max_fault_latency_ms: 2000
  max_lease_expiry_delay_ms: 32000
  max_leader_change_count: 0
