# The differential test crashes the etcd that it compares with

**Symptom.** In about 1 of 35 runs of `TestDifferential`, the stock etcd reset its connection. The seed is fixed, but the number of requests during a step is not.

**Cause.** A bug of etcd 3.7.4. A transaction may delete an open-ended range and put a key in it. A compaction at exactly that revision keeps the key's tombstone and drops its new value (`keyIndex.doCompact` stops at the first generation that ends at that revision), although the index still names it. The next read of the key exits with "range failed to find revision pair":

```sh
etcdctl put k 1
printf '\ndel k --from-key\nput k 2\n\n\n' | etcdctl txn
etcdctl compact 3 --physical
etcdctl get k
```

**How it was found.** The first guess, a race at the end of a watch stream, was wrong. 24 pairs of stock members without fsync ran the test's generator for 70 s, about 120,000 requests. Both members of one pair exited at the same request, which ruled out a race.

**Fix.** The test compacts at the revision before such a one. At its end, only the site compacts at such a revision, and must then answer as the uncompacted etcd does. The same 24 seeds then passed. A gateway in front of etcd refuses such a transaction.
