# The load of zorvanne-site.yaml behind four gateways. The primary's leader and then a gateway stop for 40 s each, in
# the seed, in async mode and in sync mode.
gateway_count: 4
compaction_interval_s: 30
keyspaces:
  state: {key_count: 1900000, prefix_count: 10000, value_bytes: {128: 60, 512: 30, 2048: 9.9, 65536: 0.1}, zipf_exponent: 0.6}
  config: {key_count: 40000, prefix_count: 400, value_bytes: {256: 90, 4096: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 2000, value_bytes: {256: 1}, zipf_exponent: 0.5}
  leader_locks: {key_count: 1000}
  mutex_locks: {key_count: 200, zipf_exponent: 1.0}
groups:
  group_1: &default_group
    client_count: 10000
    client_lifetime_s: 3600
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
  group_3: *default_group
  group_4: *default_group
steps:
  - {action: wait, duration_s: 10}
  - action: seed
    timeout_s: 180
    events:
      - {action: pause, target: old_leader, offset_s: 2, duration_s: 40}
      - {action: pause, target: one_gateway, offset_s: 7, duration_s: 40}
  - {action: wait, duration_s: 28}
  - {action: cutover, target: group_1, timeout_s: 60}
  - action: wait
    duration_s: 48
    events:
      - {action: pause, target: old_leader, offset_s: 1, duration_s: 40}
      - {action: pause, target: one_gateway, offset_s: 6, duration_s: 40}
  - {action: cutover, target: all, timeout_s: 60}
  - {action: promote, timeout_s: 10}
  - action: wait
    duration_s: 50
    events:
      - {action: pause, target: new_leader, offset_s: 1, duration_s: 40}
      - {action: pause, target: one_gateway, offset_s: 6, duration_s: 40}
limits:
  max_write_latency_ms: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  max_fault_latency_ms: 2000
  max_lease_expiry_delay_ms: 6000
  max_compacted_watch_count: 0
