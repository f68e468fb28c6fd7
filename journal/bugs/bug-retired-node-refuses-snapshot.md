# A retired node refused `etcdctl snapshot save` (fixed)

**Found by** a model tester, on real processes.

**Symptom.** After `retire`, every call to a source address was forwarded except `Snapshot`. A scheduled backup that listed the source failed from then on.

**Cause.** Backups and forwarding were built separately. `Snapshot` is not a `kv.Request`, and read the node's own store, which is fenced. It never returned stale data.

**Fix.** While a node forwards the requests of stock clients, it copies the stream of a gateway that has its keyspace. It uses etcd's API for that,
which a node's certificate may already call. A backup call in the v1 protocol would have needed a new right, and a table of streams in each gateway.

**Test.** `TestRetiredNodeServesACurrentSnapshot`.
