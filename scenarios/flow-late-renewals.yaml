# One application's clients keep pausing, so their renewals are late. Another's lock holders crash, and their locks must still fail over on time.
keyspaces:
  services: {key_count: 0, prefix_count: 100}
  locks: {key_count: 500}
groups:
  pausing:
    client_count: 4000
    leases:
      - {keyspace: services, lease_count: 4000, ttl_s: 9}
  crashing:
    client_count: 1000
    client_lifetime_s: 20
    operations:
      - {type: lock, keyspace: locks, rate_per_s: 500, duration_s: 3600}
    leases:
      - {keyspace: services, lease_count: 1000, ttl_s: 5}
steps:
  - action: wait
    duration_s: 1
    events:
      - {action: pause, target: pausing, offset_s: 2, duration_s: 3.5}
      - {action: pause, target: pausing, offset_s: 8, duration_s: 3.5}
      - {action: pause, target: pausing, offset_s: 14, duration_s: 3.5}
      - {action: pause, target: pausing, offset_s: 20, duration_s: 3.5}
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 20}
  - {action: promote, timeout_s: 10}
  - {action: wait, duration_s: 24}
limits:
  max_lease_expiry_delay_ms: 1500
