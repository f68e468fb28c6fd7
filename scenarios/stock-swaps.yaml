# 20 stock clients with 8,000 compare-and-swaps/s and watches of whole keyspaces, like the API servers of Kubernetes.
gateway_count: 3
compaction_interval_s: 30
keyspaces:
  objects: {key_count: 200000, prefix_count: 200, value_bytes: {512: 50, 2048: 40, 8192: 8, 16384: 2}, zipf_exponent: 0.6}
  heartbeats: {key_count: 20000, prefix_count: 10, value_bytes: {512: 1}}
  endpoints: {key_count: 0, prefix_count: 1, value_bytes: {256: 1}}
groups:
  servers_1: &servers
    client: etcd
    client_count: 10
    operations:
      - {type: cas, keyspace: objects, rate_per_s: 2000}
      - {type: cas, keyspace: heartbeats, rate_per_s: 2000}
      - {type: range, keyspace: objects, rate_per_s: 2, batch_size: 500}
    watches:
      - {keyspace: objects, scope: keyspace, watch_count: 5}
      - {keyspace: heartbeats, scope: keyspace, watch_count: 5}
    leases:
      - {keyspace: endpoints, lease_count: 10, ttl_s: 15}
  servers_2: *servers
steps:
  - {action: wait, duration_s: 10}
  - {action: seed, timeout_s: 180}
  - action: cutover
    target: all
    timeout_s: 60
    events: [{action: burst, target: servers_1, rate_multiplier: 2, duration_s: 3}]
  - {action: wait, duration_s: 5}
  - action: promote
    timeout_s: 10
    events: [{action: burst, target: servers_2, rate_multiplier: 2, duration_s: 3}]
  - {action: wait, duration_s: 15}
  - {action: rollback, target: all, timeout_s: 30}
  - {action: seed, timeout_s: 180}
  - {action: cutover, target: all, timeout_s: 60}
  - {action: promote, timeout_s: 10}
  - {action: wait, duration_s: 10}
  - {action: retire, timeout_s: 15}
  - {action: wait, duration_s: 10}
limits:
  max_write_latency_ms: 1000
  max_read_latency_ms: 1000
  max_staleness_ms: 1000
  max_fault_latency_ms: 1000
  max_lease_expiry_delay_ms: 6000
  max_compacted_watch_count: 0
