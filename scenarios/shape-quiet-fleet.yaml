# 50,000 nearly idle agents with little data, so a seed ends and a move begins before most of them have heard of it.
# A controller rewrites the few keys that they watch, and bursts in each step.
compaction_interval_s: 10
keyspaces:
  policies: {key_count: 5000, prefix_count: 50, value_bytes: {512: 9, 8192: 1}, zipf_exponent: 0.4}
  reports: {key_count: 50000, prefix_count: 500, value_bytes: {96: 1}}
  agents: {key_count: 0, prefix_count: 500, value_bytes: {128: 1}}
groups:
  agents:
    client_count: 50000
    operations:
      - {type: put, keyspace: reports, rate_per_s: 1500}
      - {type: get, keyspace: policies, rate_per_s: 2500}
    watches:
      - {keyspace: policies, scope: key, watch_count: 100000}
    leases:
      - {keyspace: agents, lease_count: 50000, ttl_s: 30}
  controller:
    client_count: 5
    operations:
      - {type: cas, keyspace: policies, rate_per_s: 50}
      - {type: range, keyspace: reports, rate_per_s: 50, batch_size: 100}
steps:
  - {action: wait, duration_s: 5}
  - action: seed
    timeout_s: 60
    events: &burst
      - {action: burst, target: controller, rate_multiplier: 10, duration_s: 2}
  - {action: cutover, target: all, timeout_s: 60, events: *burst}
  - {action: promote, timeout_s: 10, events: *burst}
  - {action: wait, duration_s: 5}
  - {action: rollback, target: all, timeout_s: 60, events: *burst}
limits:
  max_write_latency_ms: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  max_lease_expiry_delay_ms: 6000
  max_compacted_watch_count: 0
  max_leader_change_count: 0
