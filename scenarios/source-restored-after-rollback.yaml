# After a rollback the source returns from a backup in which it is the standby of sync mode. The clients pause
# just before, so the target has mirrored every acknowledged write, and none may be lost.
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
  - {action: cutover, target: all, timeout_s: 30}
  - {action: promote, timeout_s: 10}
  - action: wait
    duration_s: 1
    events:
      - {action: backup, target: old_cluster}
  - {action: rollback, target: all, timeout_s: 30}
  - action: wait
    duration_s: 15
    events:
      - {action: pause, target: workers, offset_s: 1, duration_s: 2}
      - {action: restore_backup, target: old_cluster, offset_s: 2.5, duration_s: 1}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 30}
  - {action: promote, timeout_s: 10}
limits: {max_write_latency_ms: 2000, max_fault_latency_ms: 20000, max_compacted_watch_count: 0}
