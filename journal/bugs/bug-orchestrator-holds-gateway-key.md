# A migration from etcd to v2 gave the orchestrator a key for all data

**Found by** a model's review of the manual, which stated it.

**Cause.** The state of that migration is in keys, and only clients, gateways and bridges could open a session. So the plan named one gateway's identity for every orchestrator and every machine that ran `status`.

**Fix.** Each process dials v2 with its own identity. While the cluster holds the epoch key, the orchestrator, operators and monitors may open a migration's session with `access.NewMigrationPolicy`:

| Need | Right |
|---|---|
| the state | read the reserved keys; all but monitors also write them |
| anchors, handovers and the retire | list and inspect leases; all but monitors also renew them |
| the key count | count any range |
| the scan for stray writes | watch all keys, without clients' values |
| `verify` | all but monitors read keys with a digest in place of each client's value |

`verify` could not use v2's own `Scan`: a gateway's identity may not call it, which a running migration still has, and it counts the reserved keys. The digest of a digest is itself, so one hash serves etcd, v2 and both kinds of identity.
It includes the value's size, from which the next page's limit follows.

Gateways and bridges read that directory only at a handshake, so they kept using a v2 node whose key was revoked. They now follow its files.

**Limits.** These roles see the names of keys. A plan with `identity` keeps using it, because nodes of v0.3.0 refuse the others. The plan's `tls` certificate still has every key of the etcd source, which knows no roles.

**Cost.** `snapshot` always uses the operator's identity, so it needs upgraded v2 nodes.

**Test.** `TestMigrationPolicyPermitsNoClientKey` and `TestMigrationPolicyHidesClientValuesWithoutModifyingThem` in `internal/network/access`. `TestLimitsHoldInFrontOfStockEtcd` migrates with TLS and without `identity`, and then tries each role.
