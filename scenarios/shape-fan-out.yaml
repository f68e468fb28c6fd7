# Every client watches one hot key and a whole keyspace; some also consume a busy keyspace, slowly or at full speed.
compaction_interval_s: 5
keyspaces:
  flag: {key_count: 1, value_bytes: {1024: 1}}
  config: {key_count: 50, prefix_count: 5, value_bytes: {256: 9, 16384: 1}, zipf_exponent: 1.2}
  state: {key_count: 5000, prefix_count: 50, value_bytes: {256: 1}, zipf_exponent: 0.9}
groups:
  fleet:
    client_count: 6000
    operations:
      - {type: put, keyspace: flag, rate_per_s: 3}
      - {type: put, keyspace: config, rate_per_s: 2}
      - {type: get, keyspace: state, rate_per_s: 2000}
      - {type: put, keyspace: state, rate_per_s: 500}
    watches:
      - {keyspace: flag, scope: key, watch_count: 6000}
      - {keyspace: config, scope: keyspace, watch_count: 6000}
  controllers:
    client_count: 100
    operations:
      - {type: cas, keyspace: state, rate_per_s: 300}
    watches:
      - {keyspace: state, scope: keyspace, watch_count: 50}
      - {keyspace: state, scope: keyspace, watch_count: 50, max_events_per_s: 20}
steps:
  - {action: wait, duration_s: 2}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 20}
  - {action: promote, timeout_s: 10}
  - {action: wait, duration_s: 3}
  - {action: rollback, target: all, timeout_s: 20}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 20}
  - {action: promote, timeout_s: 10}
  - {action: retire, timeout_s: 10}
  - {action: wait, duration_s: 1}
limits:
  max_write_latency_ms: 100
  p99_write_latency_ms: 25
  max_read_latency_ms: 100
  max_staleness_ms: 500
  max_fault_latency_ms: 1000
  max_lease_expiry_delay_ms: 3000
  max_compacted_watch_count: 0
