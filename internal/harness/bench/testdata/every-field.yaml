# Every operation, scope and kind of event, at two sites and the smallest useful size.
site_count: 2
compaction_interval_s: 1
keyspaces:
  state: {key_count: 2500, prefix_count: 2, value_bytes: {1: 1, 100: 8, 3000: 1}, zipf_exponent: 1}
  services: {key_count: 0, prefix_count: 3}
  locks: {key_count: 2}
groups:
  web: &group
    client_count: 6
    client_lifetime_s: 10
    operations:
      - {type: get, keyspace: state, rate_per_s: 20}
      - {type: range, keyspace: services, rate_per_s: 5, batch_size: 3}
      - {type: range, keyspace: locks, rate_per_s: 5, batch_size: 3}
      - {type: put, keyspace: state, rate_per_s: 20}
      - {type: put, keyspace: state, rate_per_s: 1, batch_size: 150}
      - {type: cas, keyspace: state, rate_per_s: 10}
      - {type: delete, keyspace: state, rate_per_s: 5, batch_size: 3}
      - {type: lock, keyspace: locks, rate_per_s: 10, duration_s: 0.05}
    watches:
      - {keyspace: state, scope: key, watch_count: 12}
      - {keyspace: state, scope: keyspace, watch_count: 1}
      - {keyspace: state, scope: prefix, watch_count: 1, max_events_per_s: 5}
      - {keyspace: services, scope: prefix, watch_count: 6}
      - {keyspace: locks, scope: key, watch_count: 2}
    leases:
      - {keyspace: services, lease_count: 4, ttl_s: 5}
  batch: *group
steps:
  - {action: wait, duration_s: 2.5}
  - {action: start_target, timeout_s: 60, events: [{action: kill, target: new_follower, duration_s: 0.5}]}
  - {action: promote, timeout_s: 60, expect_refusal: true}
  - action: wait
    duration_s: 1
    events:
      - {action: pause, target: web, fraction: 0.3, duration_s: 7}
      - {action: burst, target: batch, rate_multiplier: 2, overload: true, duration_s: 1}
  - action: seed
    timeout_s: 60
    events:
      - {action: kill, target: batch, fraction: 0.5, offset_s: [0, 0.2], duration_s: 0.5}
  - {action: verify, timeout_s: 60}
  - action: cutover
    target: all
    timeout_s: 60
    events:
      - {action: delay, target: batch, delay_ms: 10, duration_s: 1}
      - {action: partition, target: batch, fraction: 0.1, duration_s: 0.5}
      - {action: delay, target: cluster_link, delay_ms: 5, duration_s: 1}
      - {action: kill, target: orchestrator, at_point: orchestrator.before_fence, duration_s: 0.5}
  - {action: promote, timeout_s: 60}
  - action: wait
    duration_s: 1
    events:
      - {action: compact}
      - {action: limit_cpu, target: old_cluster, core_count: 1, duration_s: 0.5}
      - {action: wipe, target: new_follower, duration_s: 0.1}
      - {action: pause, target: mirror, duration_s: 0.3}
  - {action: rollback, target: batch, timeout_s: 60}
  - {action: cutover, target: batch, timeout_s: 60}
  - {action: wait, duration_s: 1}
limits: {max_write_latency_ms: 60000}
