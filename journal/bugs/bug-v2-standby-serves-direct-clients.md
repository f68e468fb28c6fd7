# A v2 standby of etcd served direct clients

**Found by** a model tester. The manual listed it as a limit.

**Symptom.** During a migration from etcd, a library put on the v2 standby was acknowledged and absent on the primary, and `cutover kv lock` there held a lock
beside `etcdctl lock` on a gateway.

**Cause.** The import leaves v2 a standalone primary by its own records, and no node read the epoch key.

**Fix.** Each view records whether the epoch key requires anchors. If so, a node executes only the calls and watches of the migration's own sessions, and
answers others with `Unavailable`. The check uses the view that executes the request, so one that waited for the import is refused too. It is admission, and changes no apply rule.

| Question | Answer |
|---|---|
| Only on the standby? | No. A cluster cannot know that the other has taken over, and a direct write or lease on the primary escapes sync mode and the anchors. |
| How does a node recognize the migration? | Its sessions are unmanaged, and neither pools nor multiplexed. Nothing else opens such a session on v2, and v0.3.0's processes do too, so a running migration survives any order of restarts. A new flag would have refused them. With TLS a client's identity never counts. |
| Why not refuse the session? | A client can connect before the import, and the operator needs a way to release a copy. |
| What about a copy, imported from a gateway's snapshot or restored from a backup? | It holds the same key and is refused, on v1 too. A delete of only reserved keys is always admitted, and the error names it. |

**Cost.** One lookup of a key for each published view. A cluster that was imported from such a snapshot stops serving at the upgrade, until the key is deleted.
The harness now reads a v2 target with a gateway's identity, and `test/etcdmirror` with a migration's session instead of an ordinary gateway.

**Test.** `TestOnlyTheMigrationUsesAClusterThatEtcdMigratesTo` in `internal/store`, and `TestStoreReadsTheModeOfAnEncodedEpoch`.
