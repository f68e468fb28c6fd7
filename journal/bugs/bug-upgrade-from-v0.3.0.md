# Four faults of the upgrade from v0.3.0

**Found by** the first test with that release's data, and by a model tester of rolling upgrades. Two came from changes that took feature version 4 for unreleased. Two were older, and showed once there was a version 5 to raise.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A retired node discarded `topology.json` as corrupt, and served nobody. | A checksum had wrapped the record in another object. | The checksum is an optional field beside the record's, so both releases read both files. | `TestRecordOfTheEarlierReleaseOpens` |
| A freeze made the replicas of a partly upgraded v2 standby differ. | Its rule applied from version 4, and v0.3.0 skips it. | It needs version 5, and `snapshot` says so. | `TestFreezeNeedsVersion5` |
| During a migration the version rose although an older gateway ran, which then exited. | With a link, the leader ignored the holds that followers log, and a standby logged none. | Both clusters log them, and the standby's confirmation includes its own. | `TestOlderGatewayOnAnyNodeHoldsTheVersionOfAMigration` |
| Upgraded v2 nodes refused the replays of older etcd bridges, and the mirror stopped. | The rule that keeps an older bridge from dropping fields of what it relays. An etcd bridge relays nothing. | A cluster without a link accepts them. | `TestOlderBridgeReplaysEtcdOnAClusterWithoutALink` |

For the last, holding the version while an older bridge calls was rejected: an idle bridge makes no call, so that would be a race.

To look for more, the codec's schema, the JSON and YAML tags, the flags, the metrics and the statements of `internal/state` were compared with v0.3.0. The freeze was the only changed rule.
