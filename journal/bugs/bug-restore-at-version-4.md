# A restore at feature version 4 admitted leased puts, and could stop older gateways

**Found** by a model tester, in two scripts. No release had the second.

The restore of an etcd snapshot, or of a backup from v0.3.0, [continues at version 4](bug-backup-and-restore-break-older-builds.md).

## Puts

**How it showed.** Clients that were waiting put three keys with a lease in the 0.1 to 0.8 s before the version rose, although the lock delay should refuse them.

**Cause.** That refusal is an apply rule of version 5.

| Option | Against it |
|---|---|
| Apply the rule whenever `LockDelayTTL` is set | A node may still return to v0.3.0, which ignores that field. The replicas would diverge. |
| Answer `ErrLockDelay` before the log | That error is final, and no replica would record it. A delayed copy of the request could take effect later. |
| Propose the put as a transaction, which version 4 refuses | If the delay ends first, the recorded reply has the wrong form. |
| **Answer `ErrOverloaded` before the log** | The library and gateways repeat the put until it gets the recorded answer. |

A second tester read three gaps in that, and a test confirmed each:

- A standby's batch of writes bypassed the check. Each leased put of a batch is now refused by itself.
- An etcd client of a node got `too many requests`. The node gives such a write its id, so before the first copy leaves it can answer `ErrLockDelay`, after which the call waits.
- The check covered a restore, but not an override. It now covers every lock delay.

A node of v0.3.0 or earlier proposes the put without that check, and the replicas must agree with it. The same holds for the older rules of v0.2.0: a running release cannot be changed, only replaced.

**Tests.** `TestRestoreAtVersion4AdmitsNoPlainPutWithALease`. `TestKnownIssueOlderNodeAdmitsALeasedPutAfterAnOverride` is an expected failure.

## Gateways

**How it showed.** In 2 of about 18 restores the version rose within 0.1 s, and every gateway and bridge of v0.3.0 exited.

**Cause.** The rounds in which a node waits for an older gateway to show itself were counted while the cluster was vacant, when no gateway has a session.

**Fix.** The count starts 3 s after the cluster is ready. A gateway that cannot connect for that long still counts as absent, as in any upgrade.

**Test.** `TestRestoredClusterGivesOlderGatewaysTimeToConnect`.

The same tester found that the manual was wrong about the plan's `migration` field: v0.3.0 refuses it, and does not ignore it. The upgrade step now says so.

**A race in that wait,** found by `go test ./...` on two cores. It began only if one of the rounds, 200 ms apart, saw the cluster before the restore had ended. `TestRestoredClusterGivesOlderGatewaysTimeToConnect` failed 11 of 36 runs by itself.
A new restore record now starts the wait too, and the test is unchanged.
