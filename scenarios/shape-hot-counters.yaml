# Contention: 800 clients swap eight counters and take four locks, which a few hundred watch. One group is far away, and the promote precedes the moves.
compaction_interval_s: 3
keyspaces:
  counters: {key_count: 8, value_bytes: {16: 1}, zipf_exponent: 1.5}
  queue: {key_count: 2000, prefix_count: 4, value_bytes: {512: 1}}
  members: {key_count: 0, prefix_count: 2}
  locks: {key_count: 4}
groups:
  near: &default_group
    client_count: 600
    operations:
      - {type: cas, keyspace: counters, rate_per_s: 3000}
      - {type: lock, keyspace: locks, rate_per_s: 1500, duration_s: 0.005}
      - {type: put, keyspace: queue, rate_per_s: 400, batch_size: 3}
      - {type: delete, keyspace: queue, rate_per_s: 100, batch_size: 10}
      - {type: range, keyspace: queue, rate_per_s: 400, batch_size: 50}
    watches:
      - {keyspace: counters, scope: key, watch_count: 100}
      - {keyspace: members, scope: keyspace, watch_count: 100}
    leases:
      - {keyspace: members, lease_count: 600, ttl_s: 5}
  far: {<<: *default_group, client_count: 200}
steps:
  - action: wait
    duration_s: 2
    events:
      - {action: delay, target: far, delay_ms: 60, duration_s: 12}
  - {action: seed, timeout_s: 30}
  - {action: promote, timeout_s: 10}
  - {action: wait, duration_s: 4}
  - {action: cutover, target: far, timeout_s: 20}
  - {action: wait, duration_s: 2}
  - {action: rollback, target: all, timeout_s: 20}
  - {action: seed, timeout_s: 30}
  - {action: promote, timeout_s: 10}
  - {action: cutover, target: all, timeout_s: 20}
  - {action: retire, timeout_s: 20}
  - {action: wait, duration_s: 1}
limits:
  max_write_latency_ms: 100
  p99_write_latency_ms: 25
  max_read_latency_ms: 100
  max_staleness_ms: 500
  max_fault_latency_ms: 1000
  max_lease_expiry_delay_ms: 3000
  max_compacted_watch_count: 0
