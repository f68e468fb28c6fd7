# A site that is nearly idle between waves: a batch group goes from nothing to 12,000 requests/s and back, and a rolling restart reloads every cache.
compaction_interval_s: 4
keyspaces:
  tasks: {key_count: 300000, prefix_count: 3000, value_bytes: {64: 3, 8192: 1}}
  settings: {key_count: 20000, prefix_count: 20, value_bytes: {1024: 1}, zipf_exponent: 1.3}
  members: {key_count: 0, prefix_count: 50}
groups:
  batch:
    client_count: 200
    operations:
      - {type: put, keyspace: tasks, rate_per_s: 20}
      - {type: delete, keyspace: tasks, rate_per_s: 5}
      - {type: get, keyspace: tasks, rate_per_s: 35}
    leases:
      - {keyspace: members, lease_count: 200, ttl_s: 60}
  caches:
    client_count: 1500
    operations:
      - {type: put, keyspace: settings, rate_per_s: 20}
      - {type: get, keyspace: settings, rate_per_s: 100}
    watches:
      - {keyspace: settings, scope: prefix, watch_count: 1500}
    leases:
      - {keyspace: members, lease_count: 1500, ttl_s: 7}
steps:
  - {action: wait, duration_s: 2}
  - action: seed
    timeout_s: 30
    events: &wave
      - {action: burst, target: batch, rate_multiplier: 200, duration_s: 2}
  - action: wait
    duration_s: 4
    events:
      - {action: kill, target: caches, fraction: 0.25, offset_s: 1, duration_s: 1}
      - {action: kill, target: caches, fraction: 0.25, offset_s: 3, duration_s: 1}
  - {action: cutover, target: all, timeout_s: 20, events: *wave}
  - {action: wait, duration_s: 3}
  - {action: promote, timeout_s: 10, events: *wave}
  - {action: wait, duration_s: 6}
  - {action: rollback, target: all, timeout_s: 20, events: *wave}
  - {action: wait, duration_s: 3}
limits:
  max_write_latency_ms: 100
  p99_write_latency_ms: 25
  max_read_latency_ms: 100
  max_staleness_ms: 500
  max_fault_latency_ms: 1000
  max_lease_expiry_delay_ms: 3000
  max_compacted_watch_count: 0
