# The leases of stock-etcd-large.yaml with its longer TTLs, and few keys: 5,500 renewals/s and 1,000 writes/s.
stock_etcd: true
gateway_count: 3
compaction_interval_s: 300
keyspaces:
  state: {key_count: 10000, prefix_count: 100, value_bytes: {128: 60, 512: 40}, zipf_exponent: 0.6}
  services: {key_count: 0, prefix_count: 2000, value_bytes: {256: 1}, zipf_exponent: 0.5}
groups:
  group_1:
    client_count: 2000
    operations:
      - {type: get, keyspace: state, rate_per_s: 200}
      - {type: put, keyspace: state, rate_per_s: 1000}
    watches:
      - {keyspace: state, scope: key, watch_count: 2000}
    leases:
      - {keyspace: services, lease_count: 10000, ttl_s: 10}
      - {keyspace: services, lease_count: 50000, ttl_s: 60}
steps:
  - {action: wait, duration_s: 10}
  - {action: seed, timeout_s: 300}
  - {action: wait, duration_s: 10}
  - {action: promote, timeout_s: 60}
  - {action: wait, duration_s: 10}
  - {action: rollback, target: all, timeout_s: 60}
  - {action: promote, timeout_s: 60}
  - {action: wait, duration_s: 5}
limits:
  max_write_latency_ms: 2000
  max_compacted_watch_count: 0
