# A write-heavy load of 8 MB/s while the link between the clusters has 80 ms, and then 10 ms, of delay in each direction.
compaction_interval_s: 5
keyspaces:
  state: {key_count: 50000, prefix_count: 100, value_bytes: {256: 80, 4096: 19, 65536: 1}, zipf_exponent: 0.6}
  members: {key_count: 0, prefix_count: 10}
groups:
  group_1: &default_group
    client_count: 500
    operations:
      - {type: put, keyspace: state, rate_per_s: 2500}
      - {type: get, keyspace: state, rate_per_s: 2000}
      - {type: range, keyspace: state, rate_per_s: 20, batch_size: 100}
    watches:
      - {keyspace: state, scope: key, watch_count: 2000}
    leases:
      - {keyspace: members, lease_count: 500, ttl_s: 5}
  group_2: *default_group
steps:
  - action: wait
    duration_s: 1
    events:
      - {action: delay, target: cluster_link, delay_ms: 80, duration_s: 18}
      - {action: delay, target: cluster_link, delay_ms: 10, offset_s: 18, duration_s: 5}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 20}
  - {action: promote, timeout_s: 10}
  - {action: wait, duration_s: 2}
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
