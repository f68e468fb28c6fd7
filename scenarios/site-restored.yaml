# A backup under load in each phase. In sync mode both clusters are then replaced by a restored source, which is migrated again.
keyspaces:
  data: {key_count: 5000, prefix_count: 50, value_bytes: {200: 1}, zipf_exponent: 0.9}
groups:
  workers:
    client_count: 100
    client_lifetime_s: 30
    operations:
      - {type: put, keyspace: data, rate_per_s: 200}
      - {type: get, keyspace: data, rate_per_s: 200}
    watches:
      - {keyspace: data, scope: prefix, watch_count: 100}
steps:
  - {action: backup, timeout_s: 30}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 30}
  - {action: backup, timeout_s: 30}
  - {action: promote, timeout_s: 10}
  - {action: backup, timeout_s: 30}
  - {action: restore, timeout_s: 60}
  - {action: wait, duration_s: 5}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 30}
  - {action: promote, timeout_s: 10}
limits: {max_write_latency_ms: 2000, max_fault_latency_ms: 20000}
