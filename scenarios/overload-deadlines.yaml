# Two overloads of 20 s in async mode, with one of two groups moved, and two in sync mode. Requests time out after 3 s.
# No lease may be lost, no leader may change, and from 5 s after each overload a write may wait at most 2 s.
# Set the two values of rate_multiplier to twice and four times the capacity of the servers' cores.
# At that depth it can fail: see the known issue W5 in README.md.
compaction_interval_s: 30
keyspaces:
  state: {key_count: 400000, prefix_count: 10000, value_bytes: {128: 60, 512: 30, 2048: 9.9, 65536: 0.1}, zipf_exponent: 0.6}
  config: {key_count: 40000, prefix_count: 400, value_bytes: {256: 90, 4096: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 2000, value_bytes: {256: 1}, zipf_exponent: 0.5}
  leader_locks: {key_count: 1000}
  mutex_locks: {key_count: 200, zipf_exponent: 1.0}
groups:
  group_1: &default_group
    client_count: 10000
    client_lifetime_s: 3600
    request_timeout_s: 3
    operations:
      - {type: get, keyspace: state, rate_per_s: 7000}
      - {type: get, keyspace: config, rate_per_s: 2800}
      - {type: range, keyspace: services, rate_per_s: 200, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 1475}
      - {type: put, keyspace: state, rate_per_s: 20, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 300}
      - {type: delete, keyspace: state, rate_per_s: 50}
      - {type: put, keyspace: config, rate_per_s: 5}
      - {type: lock, keyspace: leader_locks, rate_per_s: 100, duration_s: 3600}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 50, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 60000}
      - {keyspace: config, scope: key, watch_count: 20000}
      - {keyspace: services, scope: prefix, watch_count: 19990}
      - {keyspace: state, scope: prefix, watch_count: 10, max_events_per_s: 0.2}
    leases:
      - {keyspace: services, lease_count: 10000, ttl_s: 10}
      - {keyspace: services, lease_count: 5000, ttl_s: 30}
  group_2: *default_group
steps:
  - {action: wait, duration_s: 3}
  - {action: seed, timeout_s: 60}
  - {action: cutover, target: group_1, timeout_s: 20}
  - action: wait
    duration_s: 20
    events: &double_capacity
      - {action: burst, target: group_1, rate_multiplier: 20, overload: true, duration_s: 20}
      - {action: burst, target: group_2, rate_multiplier: 20, overload: true, duration_s: 20}
  - {action: wait, duration_s: 5}
  - {action: wait, duration_s: 8}
  - action: wait
    duration_s: 20
    events: &quadruple_capacity
      - {action: burst, target: group_1, rate_multiplier: 40, overload: true, duration_s: 20}
      - {action: burst, target: group_2, rate_multiplier: 40, overload: true, duration_s: 20}
  - {action: wait, duration_s: 5}
  - {action: wait, duration_s: 8}
  - {action: cutover, target: all, timeout_s: 20}
  - {action: promote, timeout_s: 20}
  - {action: wait, duration_s: 3}
  - action: wait
    duration_s: 20
    events: *double_capacity
  - {action: wait, duration_s: 5}
  - {action: wait, duration_s: 8}
  - action: wait
    duration_s: 20
    events: *quadruple_capacity
  - {action: wait, duration_s: 5}
  - {action: wait, duration_s: 8}
  - {action: rollback, target: all, timeout_s: 20}
limits:
  max_write_latency_ms: 2000
  max_lease_expiry_delay_ms: 32000
  max_leader_change_count: 0
