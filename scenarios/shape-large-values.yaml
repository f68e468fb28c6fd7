# Values up to 1 MiB, large batches and large ranges, beside a group of small requests and 5 s leases that they must not delay.
compaction_interval_s: 5
keyspaces:
  blobs: {key_count: 400, prefix_count: 20, value_bytes: {16384: 60, 262144: 30, 1048576: 10}, zipf_exponent: 0.5}
  rows: {key_count: 50000, prefix_count: 10, value_bytes: {128: 1}}
  small: {key_count: 10000, prefix_count: 100, value_bytes: {64: 1}, zipf_exponent: 0.8}
  members: {key_count: 0, prefix_count: 10}
groups:
  bulk:
    client_count: 20
    operations:
      - {type: put, keyspace: blobs, rate_per_s: 20}
      - {type: get, keyspace: blobs, rate_per_s: 100}
      - {type: range, keyspace: blobs, rate_per_s: 5, batch_size: 20}
      - {type: put, keyspace: rows, rate_per_s: 5, batch_size: 1000}
      - {type: delete, keyspace: rows, rate_per_s: 1, batch_size: 1000}
      - {type: range, keyspace: rows, rate_per_s: 10, batch_size: 5000}
      - {type: put, keyspace: small, rate_per_s: 200}
    watches:
      - {keyspace: blobs, scope: prefix, watch_count: 40}
      - {keyspace: blobs, scope: keyspace, watch_count: 2, max_events_per_s: 1}
      - {keyspace: rows, scope: prefix, watch_count: 20}
    leases:
      - {keyspace: members, lease_count: 20, ttl_s: 5}
  interactive:
    client_count: 500
    operations:
      - {type: get, keyspace: small, rate_per_s: 2000}
      - {type: put, keyspace: small, rate_per_s: 500}
    watches:
      - {keyspace: small, scope: key, watch_count: 1000}
    leases:
      - {keyspace: members, lease_count: 500, ttl_s: 5}
steps:
  - {action: wait, duration_s: 2}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 20}
  - {action: promote, timeout_s: 10}
  - {action: wait, duration_s: 3}
  - {action: rollback, target: all, timeout_s: 20}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 20}
  - {action: promote, timeout_s: 10}
  - {action: retire, timeout_s: 10}
  - {action: wait, duration_s: 1}
limits:
  max_write_latency_ms: 100
  p99_write_latency_ms: 25
  max_read_latency_ms: 100
  max_staleness_ms: 500
  max_fault_latency_ms: 1000
  max_lease_expiry_delay_ms: 3000
  max_compacted_watch_count: 0
