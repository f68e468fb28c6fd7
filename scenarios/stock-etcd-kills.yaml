# The load of stock-etcd-writes.yaml, while the target's leader, a bridge and a gateway are killed before and after the
# promote. The whole target is then destroyed, seeded again and promoted. Writes in progress on the gateway or the
# destroyed target fail. Their limit is the load of 2 s, and each must fail within the limit on writes.
stock_etcd: true
gateway_count: 2
compaction_interval_s: 10
keyspaces:
  state: {key_count: 20000, prefix_count: 100, value_bytes: {128: 60, 512: 30, 2048: 10}, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 20, value_bytes: {256: 1}, zipf_exponent: 0.5}
  mutex_locks: {key_count: 20, zipf_exponent: 1.0}
groups:
  group_1:
    client_count: 24
    client_lifetime_s: 60
    operations:
      - {type: get, keyspace: state, rate_per_s: 50}
      - {type: put, keyspace: state, rate_per_s: 850}
      - {type: cas, keyspace: state, rate_per_s: 100}
      - {type: delete, keyspace: state, rate_per_s: 30}
      - {type: lock, keyspace: mutex_locks, rate_per_s: 20, duration_s: 0.1}
    watches:
      - {keyspace: services, scope: prefix, watch_count: 24}
      - {keyspace: state, scope: key, watch_count: 24}
    leases:
      - {keyspace: services, lease_count: 100, ttl_s: 10}
steps:
  - {action: wait, duration_s: 3}
  - {action: seed, timeout_s: 120}
  - &kills
    action: wait
    duration_s: 13
    events:
      - {action: kill, target: new_leader, offset_s: 1, duration_s: 2}
      - {action: kill, target: mirror, offset_s: 5, duration_s: 2}
      - {action: kill, target: one_gateway, offset_s: 9, duration_s: 2}
  - {action: promote, timeout_s: 60}
  - *kills
  - {action: rollback, target: all, timeout_s: 60}
  - {action: wait, duration_s: 3}
  - {action: promote, timeout_s: 60}
  - action: wait
    duration_s: 8
    events:
      - {action: destroy, target: new_cluster, offset_s: 3}
  - {action: seed, timeout_s: 120}
  - {action: promote, timeout_s: 60}
  - {action: retire, timeout_s: 90}
  - {action: wait, duration_s: 3}
limits:
  max_write_latency_ms: 2000
  max_failed_write_count: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  max_lease_expiry_delay_ms: 60000
  max_compacted_watch_count: 0
