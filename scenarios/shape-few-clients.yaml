# Eleven clients with high rates and overlapping requests, with bursts during the moves, the promotes and the rollback.
compaction_interval_s: 2
keyspaces:
  state: {key_count: 100000, prefix_count: 100, value_bytes: {128: 9, 1024: 1}, zipf_exponent: 1.1}
  members: {key_count: 0, prefix_count: 10}
  locks: {key_count: 20}
groups:
  writers:
    client_count: 3
    operations:
      - {type: put, keyspace: state, rate_per_s: 4500}
      - {type: cas, keyspace: state, rate_per_s: 500}
      - {type: delete, keyspace: state, rate_per_s: 200, batch_size: 5}
      - {type: lock, keyspace: locks, rate_per_s: 200, duration_s: 0.02}
    leases:
      - {keyspace: members, lease_count: 3000, ttl_s: 5}
  readers:
    client_count: 8
    operations:
      - {type: get, keyspace: state, rate_per_s: 7500}
      - {type: range, keyspace: state, rate_per_s: 30, batch_size: 1000}
    watches:
      - {keyspace: state, scope: key, watch_count: 160}
      - {keyspace: state, scope: prefix, watch_count: 16}
steps:
  - {action: wait, duration_s: 2}
  - {action: seed, timeout_s: 30}
  - action: cutover
    target: all
    timeout_s: 20
    events:
      - {action: burst, target: writers, rate_multiplier: 3, duration_s: 1}
  - action: promote
    timeout_s: 10
    events:
      - {action: burst, target: readers, rate_multiplier: 3, duration_s: 1}
  - {action: wait, duration_s: 3}
  - action: rollback
    target: all
    timeout_s: 20
    events:
      - {action: burst, target: writers, rate_multiplier: 3, duration_s: 1}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 20}
  - action: promote
    timeout_s: 10
    events:
      - {action: burst, target: writers, rate_multiplier: 3, duration_s: 1}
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
