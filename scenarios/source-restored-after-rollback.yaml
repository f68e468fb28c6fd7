# After a rollback the source returns from a backup in which it is the standby of sync mode. The clients pause
# just before, so the target has mirrored every acknowledged write, and none may be lost.
# Nothing proves that, so the target takes over only at the operator's command.
keyspaces:
  data: {key_count: 5000, prefix_count: 50, value_bytes: {200: 1}, zipf_exponent: 0.9}
groups:
  workers:
    client_count: 100
    client_lifetime_s: 10
    operations:
      - {type: put, keyspace: data, rate_per_s: 200}
      - {type: get, keyspace: data, rate_per_s: 200}
    watches:
      - {keyspace: data, scope: prefix, watch_count: 100}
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
    duration_s: 4
    events:
      - {action: pause, target: workers, offset_s: 1, duration_s: 2}
      - {action: restore_backup, target: old_cluster, offset_s: 2.5, duration_s: 1}
  - {action: recover, target: new_cluster, timeout_s: 20}
  - {action: wait, duration_s: 10}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 30}
  - {action: promote, timeout_s: 10}
limits: {max_write_latency_ms: 2000, max_fault_latency_ms: 20000, max_compacted_watch_count: 0}
