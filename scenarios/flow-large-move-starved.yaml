# flow-large-move.yaml on half of its CPU, which is less than the load needs. Requests may wait and leaders may change. No invariant may
# break, and after the limit the move must finish and waits be under 2 s again. Use a scale that is a multiple of 0.2.
compaction_interval_s: 30
keyspaces:
  state: {key_count: 1900000, prefix_count: 10000, value_bytes: {128: 60, 512: 30, 2048: 9.9, 65536: 0.1}, zipf_exponent: 0.6}
  config: {key_count: 40000, prefix_count: 400, value_bytes: {256: 90, 4096: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 2000, value_bytes: {256: 1}, zipf_exponent: 0.5}
  leader_locks: {key_count: 1000}
  mutex_locks: {key_count: 200, zipf_exponent: 1.0}
groups:
  large:
    client_count: 36000
    client_lifetime_s: 3600
    operations:
      - {type: get, keyspace: state, rate_per_s: 25200}
      - {type: get, keyspace: config, rate_per_s: 10080}
      - {type: range, keyspace: services, rate_per_s: 720, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 5310}
      - {type: put, keyspace: state, rate_per_s: 72, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 1080}
      - {type: delete, keyspace: state, rate_per_s: 180}
      - {type: put, keyspace: config, rate_per_s: 18}
      - {type: lock, keyspace: leader_locks, rate_per_s: 360, duration_s: 3600}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 180, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 216000}
      - {keyspace: config, scope: key, watch_count: 72000}
      - {keyspace: services, scope: prefix, watch_count: 71964}
      - {keyspace: state, scope: prefix, watch_count: 36, max_events_per_s: 0.2}
    leases:
      - {keyspace: services, lease_count: 36000, ttl_s: 10}
      - {keyspace: services, lease_count: 18000, ttl_s: 30}
  small:
    client_count: 4000
    client_lifetime_s: 3600
    operations:
      - {type: get, keyspace: state, rate_per_s: 2800}
      - {type: get, keyspace: config, rate_per_s: 1120}
      - {type: range, keyspace: services, rate_per_s: 80, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 590}
      - {type: put, keyspace: state, rate_per_s: 8, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 120}
      - {type: delete, keyspace: state, rate_per_s: 20}
      - {type: put, keyspace: config, rate_per_s: 2}
      - {type: lock, keyspace: leader_locks, rate_per_s: 40, duration_s: 3600}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 20, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 24000}
      - {keyspace: config, scope: key, watch_count: 8000}
      - {keyspace: services, scope: prefix, watch_count: 7996}
      - {keyspace: state, scope: prefix, watch_count: 4, max_events_per_s: 0.2}
    leases:
      - {keyspace: services, lease_count: 4000, ttl_s: 10}
      - {keyspace: services, lease_count: 2000, ttl_s: 30}
steps:
  - {action: start_target, timeout_s: 30}
  - {action: seed, timeout_s: 180}
  - action: wait
    duration_s: 10
    events:
      - {action: limit_cpu, target: all_processes, core_count: 5, duration_s: 50}
  - {action: cutover, target: large, timeout_s: 100}
  - {action: wait, duration_s: 10}
limits:
  max_write_latency_ms: 2000
  max_read_latency_ms: 2000
  max_fault_latency_ms: 55000 # The whole fault window.
  max_lease_expiry_delay_ms: 32000
