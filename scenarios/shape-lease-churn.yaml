# Twelve groups of 1 to 4,000 clients, 5 s TTLs, short client lifetimes, and a killed group whose 12,000 leases expire together.
compaction_interval_s: 2
keyspaces:
  state: {key_count: 20000, prefix_count: 100, value_bytes: {256: 1}, zipf_exponent: 0.7}
  services: {key_count: 0, prefix_count: 500, value_bytes: {256: 1}, zipf_exponent: 0.5}
  locks: {key_count: 100, zipf_exponent: 1.0}
groups:
  single: &small_group
    client_count: 1
    operations:
      - {type: put, keyspace: state, rate_per_s: 50}
      - {type: lock, keyspace: locks, rate_per_s: 10, duration_s: 0.2}
    leases:
      - {keyspace: services, lease_count: 1, ttl_s: 5}
  fleet:
    client_count: 4000
    client_lifetime_s: 20
    operations:
      - {type: get, keyspace: state, rate_per_s: 2000}
      - {type: range, keyspace: services, rate_per_s: 200, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 500}
      - {type: lock, keyspace: locks, rate_per_s: 200, duration_s: 0.5}
    watches:
      - {keyspace: services, scope: prefix, watch_count: 2000}
    leases:
      - {keyspace: services, lease_count: 4000, ttl_s: 5}
  jobs:
    client_count: 1000
    leases:
      - {keyspace: services, lease_count: 12000, ttl_s: 5}
  idle: {client_count: 50}
  team_1: {<<: *small_group, client_count: 2}
  team_2: {<<: *small_group, client_count: 3}
  team_3: {<<: *small_group, client_count: 5}
  team_4: {<<: *small_group, client_count: 8}
  team_5: {<<: *small_group, client_count: 13}
  team_6: {<<: *small_group, client_count: 21}
  team_7: {<<: *small_group, client_count: 34}
  team_8: {<<: *small_group, client_count: 55}
steps:
  - {action: wait, duration_s: 2}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 20}
  - action: promote
    timeout_s: 10
    events:
      - {action: kill, target: jobs, duration_s: 4}
  - {action: wait, duration_s: 4}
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
