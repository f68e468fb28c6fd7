# An ingest of 15,000 writes/s, some of 32 keys, into a keyspace whose busiest key gets a tenth of them. A sweeper
# deletes in batches, and the history is compacted every 5 s.
compaction_interval_s: 5
keyspaces:
  samples: {key_count: 600000, prefix_count: 30, value_bytes: {24: 6, 200: 3, 1500: 1}, zipf_exponent: 1.05}
  offsets: {key_count: 256, value_bytes: {16: 1}, zipf_exponent: 0.8}
groups:
  producers:
    client_count: 600
    operations:
      - {type: put, keyspace: samples, rate_per_s: 14000}
      - {type: put, keyspace: samples, rate_per_s: 300, batch_size: 32}
  consumers:
    client_count: 200
    operations:
      - {type: get, keyspace: samples, rate_per_s: 4000}
      - {type: cas, keyspace: offsets, rate_per_s: 600}
      - {type: delete, keyspace: samples, rate_per_s: 100, batch_size: 50}
    watches:
      - {keyspace: samples, scope: prefix, watch_count: 30}
      - {keyspace: offsets, scope: key, watch_count: 400}
steps:
  - {action: wait, duration_s: 5}
  - {action: seed, timeout_s: 90}
  - {action: cutover, target: all, timeout_s: 60}
  - {action: promote, timeout_s: 10}
  - {action: wait, duration_s: 10}
  - {action: rollback, target: all, timeout_s: 30}
  - {action: wait, duration_s: 3}
limits:
  max_write_latency_ms: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  max_lease_expiry_delay_ms: 6000
  max_compacted_watch_count: 0
  max_leader_change_count: 0
