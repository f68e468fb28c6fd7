# A few large documents, of which one gets half of the traffic. A fleet polls and watches them, so each write is sent
# to about a thousand clients. The publisher bursts in each step, beside a group of small requests and short leases.
compaction_interval_s: 10
keyspaces:
  documents: {key_count: 16, value_bytes: {32768: 9, 262144: 1}, zipf_exponent: 1.5}
  state: {key_count: 50000, prefix_count: 500, value_bytes: {128: 1}, zipf_exponent: 1.1}
  members: {key_count: 0, prefix_count: 20}
groups:
  fleet:
    client_count: 4000
    operations:
      - {type: get, keyspace: documents, rate_per_s: 800}
    watches:
      - {keyspace: documents, scope: key, watch_count: 4000}
    leases:
      - {keyspace: members, lease_count: 4000, ttl_s: 10}
  publisher:
    client_count: 4
    operations:
      - {type: cas, keyspace: documents, rate_per_s: 2}
  small:
    client_count: 200
    operations:
      - {type: put, keyspace: state, rate_per_s: 500}
      - {type: get, keyspace: state, rate_per_s: 1000}
    leases:
      - {keyspace: members, lease_count: 200, ttl_s: 5}
steps:
  - {action: wait, duration_s: 2}
  - {action: seed, timeout_s: 30}
  - action: cutover
    target: all
    timeout_s: 30
    events: &burst
      - {action: burst, target: publisher, rate_multiplier: 10, duration_s: 1}
  - {action: wait, duration_s: 3}
  - {action: promote, timeout_s: 10, events: *burst}
  - {action: wait, duration_s: 4}
  - {action: rollback, target: all, timeout_s: 30, events: *burst}
  - {action: wait, duration_s: 3}
limits:
  max_write_latency_ms: 2000
  max_read_latency_ms: 2000
  max_staleness_ms: 2000
  max_lease_expiry_delay_ms: 6000
  max_compacted_watch_count: 0
  max_leader_change_count: 0
