# The load of zorvanne-site.yaml, with 2,000 of its 40,000 clients as stock clientv3 programs that list the source and the
# gateways. No process is killed before retire: clientv3 does not retry a write whose server dies.
compaction_interval_s: 300
keyspaces:
  state: {key_count: 1900000, prefix_count: 10000, value_bytes: {128: 60, 512: 30, 2048: 9.9, 65536: 0.1}, zipf_exponent: 0.6}
  config: {key_count: 40000, prefix_count: 400, value_bytes: {256: 90, 4096: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 2000, value_bytes: {256: 1}, zipf_exponent: 0.5}
  leader_locks: {key_count: 1000}
  mutex_locks: {key_count: 200, zipf_exponent: 1.0}
groups:
  stock:
    client: etcd
    client_count: 2000
    client_lifetime_s: 3600
    operations:
      - {type: get, keyspace: state, rate_per_s: 1400}
      - {type: get, keyspace: config, rate_per_s: 560}
      - {type: range, keyspace: services, rate_per_s: 40, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 295}
      - {type: put, keyspace: state, rate_per_s: 4, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 60}
      - {type: delete, keyspace: state, rate_per_s: 10}
      - {type: put, keyspace: config, rate_per_s: 1}
      - {type: lock, keyspace: leader_locks, rate_per_s: 20, duration_s: 3600}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 10, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 12000}
      - {keyspace: config, scope: key, watch_count: 4000}
      - {keyspace: services, scope: prefix, watch_count: 3998}
      - {keyspace: state, scope: prefix, watch_count: 2, max_events_per_s: 0.2}
    leases:
      - {keyspace: services, lease_count: 2000, ttl_s: 10}
      - {keyspace: services, lease_count: 1000, ttl_s: 30}
  group_1: &default_group
    client_count: 9500
    client_lifetime_s: 3600
    operations:
      - {type: get, keyspace: state, rate_per_s: 6650}
      - {type: get, keyspace: config, rate_per_s: 2660}
      - {type: range, keyspace: services, rate_per_s: 190, batch_size: 100}
      - {type: put, keyspace: state, rate_per_s: 1401.25}
      - {type: put, keyspace: state, rate_per_s: 19, batch_size: 4}
      - {type: cas, keyspace: state, rate_per_s: 285}
      - {type: delete, keyspace: state, rate_per_s: 47.5}
      - {type: put, keyspace: config, rate_per_s: 4.75}
      - {type: lock, keyspace: leader_locks, rate_per_s: 95, duration_s: 3600}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 47.5, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 57000}
      - {keyspace: config, scope: key, watch_count: 19000}
      - {keyspace: services, scope: prefix, watch_count: 18990}
      - {keyspace: state, scope: prefix, watch_count: 10, max_events_per_s: 0.2}
    leases:
      - {keyspace: services, lease_count: 9500, ttl_s: 10}
      - {keyspace: services, lease_count: 4750, ttl_s: 30}
  group_2: *default_group
  group_3: *default_group
  group_4: *default_group
steps:
  - {action: wait, duration_s: 10}
  - {action: seed, timeout_s: 180}
  - action: cutover
    target: stock
    timeout_s: 30
    events:
      - {action: pause, target: stock, fraction: 0.005, duration_s: 20}
      - {action: compact, offset_s: 0.5}
  - {action: cutover, target: all, timeout_s: 60}
  - {action: promote, timeout_s: 10}
  - {action: wait, duration_s: 10}
  - {action: rollback, target: all, timeout_s: 30}
  - {action: seed, timeout_s: 180}
  - {action: cutover, target: all, timeout_s: 60}
  - {action: promote, timeout_s: 10}
  - {action: wait, duration_s: 10}
  - {action: retire, timeout_s: 15}
  - {action: wait, duration_s: 15}
limits:
  max_write_latency_ms: 100
  p99_write_latency_ms: 25
  max_read_latency_ms: 100
  max_staleness_ms: 500
  max_fault_latency_ms: 1000
  max_lease_expiry_delay_ms: 6000
  max_compacted_watch_count: 0
