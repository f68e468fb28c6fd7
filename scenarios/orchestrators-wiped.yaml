# Every orchestrator restarts with an empty disk: first before the promote, then in sync mode, where the source is then cut off.
keyspaces:
  data: {key_count: 5000, prefix_count: 50, value_bytes: {200: 1}, zipf_exponent: 0.9}
  members: {key_count: 0, prefix_count: 10}
  locks: {key_count: 10}
groups:
  workers:
    client_count: 100
    client_lifetime_s: 10
    operations:
      - {type: put, keyspace: data, rate_per_s: 200}
      - {type: get, keyspace: data, rate_per_s: 200}
      - {type: lock, keyspace: locks, rate_per_s: 20, duration_s: 1}
    watches:
      - {keyspace: data, scope: prefix, watch_count: 100}
    leases:
      - {keyspace: members, lease_count: 100, ttl_s: 30}
steps:
  - {action: seed, timeout_s: 30}
  - action: wait
    duration_s: 4
    events:
      - {action: wipe, target: orchestrator_cluster, offset_s: 1, duration_s: 1}
  - {action: resume, timeout_s: 30}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 30}
  - {action: promote, timeout_s: 10}
  - action: wait
    duration_s: 4
    events:
      - {action: wipe, target: orchestrator_cluster, offset_s: 1, duration_s: 1}
  - {action: resume, timeout_s: 30}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 30}
  - {action: promote, timeout_s: 10}
  - action: wait
    duration_s: 10
    events:
      - {action: partition, target: old_cluster, offset_s: 1, duration_s: 3}
  - {action: rollback, target: all, timeout_s: 30}
limits: {max_write_latency_ms: 2000, max_fault_latency_ms: 2000, max_compacted_watch_count: 0}
