# The load of stock-etcd.yaml, with one fault at a time in each phase, and the loss of the whole target after the last
# promote. A stock client does not repeat a write whose server has failed, so the load of 2 s may fail in all.
stock_etcd: true
gateway_count: 3
compaction_interval_s: 10
keyspaces:
  state: {key_count: 100000, prefix_count: 500, value_bytes: {128: 60, 512: 30, 2048: 9.9, 65536: 0.1}, zipf_exponent: 0.6}
  counters: {key_count: 1000, prefix_count: 10, value_bytes: {64: 1}, zipf_exponent: 1.1}
  config: {key_count: 2000, prefix_count: 20, value_bytes: {256: 90, 4096: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 100, value_bytes: {256: 1}, zipf_exponent: 0.5}
  leader_locks: {key_count: 100}
  mutex_locks: {key_count: 20, zipf_exponent: 1.0}
groups:
  group_1: &default_group
    client_count: 200
    client_lifetime_s: 120
    operations:
      - {type: get, keyspace: state, rate_per_s: 400}
      - {type: get, keyspace: config, rate_per_s: 100}
      - {type: range, keyspace: services, rate_per_s: 10, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 269}
      - {type: put, keyspace: counters, rate_per_s: 100}
      - {type: put, keyspace: state, rate_per_s: 5, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 50}
      - {type: cas, keyspace: counters, rate_per_s: 25}
      - {type: delete, keyspace: state, rate_per_s: 15}
      - {type: put, keyspace: config, rate_per_s: 1}
      - {type: lock, keyspace: leader_locks, rate_per_s: 10, duration_s: 3600}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 20, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 1200}
      - {keyspace: counters, scope: keyspace, watch_count: 2}
      - {keyspace: config, scope: key, watch_count: 400}
      - {keyspace: services, scope: prefix, watch_count: 400}
    leases:
      - {keyspace: services, lease_count: 200, ttl_s: 10}
      - {keyspace: services, lease_count: 100, ttl_s: 30}
  group_2: *default_group
steps:
  - action: wait
    duration_s: 6
    events:
      - {action: partition, target: old_leader, offset_s: 1, duration_s: 3}
  - action: seed
    timeout_s: 120
    events:
      - {action: kill, target: mirror, offset_s: [0, 1], duration_s: 3}
  - action: wait
    duration_s: 9
    events:
      - {action: pause, target: new_leader, offset_s: 1, duration_s: 3}
      - {action: partition, target: gateway_link, offset_s: 5, duration_s: 3}
  - action: promote
    timeout_s: 60
    events:
      - {action: kill, target: orchestrator, offset_s: [0, 0.2], duration_s: 3}
  - action: wait
    duration_s: 9
    events:
      - {action: kill, target: new_leader, offset_s: 1, duration_s: 3}
      - {action: stop, target: one_gateway, offset_s: 5, duration_s: 3}
  - action: rollback
    target: all
    timeout_s: 60
    events:
      - {action: kill, target: one_gateway, offset_s: [0, 0.2], duration_s: 3}
  - {action: wait, duration_s: 4}
  - {action: seed, timeout_s: 120}
  - {action: promote, timeout_s: 60}
  - action: wait
    duration_s: 15
    events:
      - {action: destroy, target: new_cluster, offset_s: 1}
limits:
  max_write_latency_ms: 2000
  max_failed_write_count: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  # Known issue E7: a call waits for the 3 s in which its gateway is cut off.
  max_fault_latency_ms: 5000
  max_compacted_watch_count: 0
