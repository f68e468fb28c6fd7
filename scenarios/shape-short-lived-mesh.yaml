# Workers that live for 10 s, and then crash. Each registers in a service, and lists and watches one; the largest has
# about a quarter of them. So the events grow with the square of the churn. In each step a third of them restart at once.
compaction_interval_s: 10
keyspaces:
  services: {key_count: 0, prefix_count: 40, value_bytes: {512: 1}, zipf_exponent: 1.0}
  jobs: {key_count: 20000, prefix_count: 200, value_bytes: {256: 1}, zipf_exponent: 1.2}
  shards: {key_count: 64, zipf_exponent: 1.2}
groups:
  workers:
    client_count: 3000
    client_lifetime_s: 10
    operations:
      - {type: cas, keyspace: jobs, rate_per_s: 300}
      - {type: lock, keyspace: shards, rate_per_s: 100, duration_s: 0.5}
    watches:
      - {keyspace: services, scope: prefix, watch_count: 3000}
    leases:
      - {keyspace: services, lease_count: 3000, ttl_s: 5}
  scheduler:
    client_count: 10
    operations:
      - {type: put, keyspace: jobs, rate_per_s: 300}
      - {type: range, keyspace: services, rate_per_s: 20, batch_size: 1000}
    watches:
      - {keyspace: services, scope: keyspace, watch_count: 10}
steps:
  - {action: wait, duration_s: 2}
  - {action: seed, timeout_s: 30}
  - action: cutover
    target: all
    timeout_s: 30
    events: &burst
      - {action: kill, target: workers, fraction: 0.33, duration_s: 0.5}
  - {action: wait, duration_s: 3}
  - {action: promote, timeout_s: 10, events: *burst}
  - {action: wait, duration_s: 4}
  - {action: rollback, target: all, timeout_s: 30, events: *burst}
  - {action: wait, duration_s: 3}
limits:
  max_write_latency_ms: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  max_lease_expiry_delay_ms: 6000
  max_compacted_watch_count: 0
  max_leader_change_count: 0
