# Three sites under one orchestrator, with a read-heavy load, large ranges and a compaction every second.
site_count: 3
compaction_interval_s: 1
keyspaces:
  catalog: {key_count: 40000, prefix_count: 20, value_bytes: {128: 9, 2048: 1}, zipf_exponent: 0.8}
  members: {key_count: 0, prefix_count: 20}
groups:
  frontend:
    client_count: 600
    client_lifetime_s: 60
    operations:
      - {type: get, keyspace: catalog, rate_per_s: 2000}
      - {type: range, keyspace: catalog, rate_per_s: 30, batch_size: 2000}
    watches:
      - {keyspace: catalog, scope: key, watch_count: 3000}
      - {keyspace: catalog, scope: prefix, watch_count: 20}
    leases:
      - {keyspace: members, lease_count: 600, ttl_s: 5}
  publishers:
    client_count: 10
    operations:
      - {type: put, keyspace: catalog, rate_per_s: 100}
      - {type: put, keyspace: catalog, rate_per_s: 5, batch_size: 100}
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
