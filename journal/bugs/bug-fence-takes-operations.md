# A gateway of etcd refused a transaction of 128 operations

**Found by** a model tester. `etcdctl make-mirror` failed, although `preflight` had passed.

**Cause.** The fence took two operations of the default `--max-txn-ops`.

**Fix.** etcd bounds the sum along a path of nested transactions, so the gateway nests a long branch in groups, and
flattens the response. The planned warning of `preflight` was built and dropped: clients use the gateways before that step,
and a v2 target has no flag to raise.

**Limit.** Comparisons cannot be grouped, because all of them lie on the path to their branch. 124 always fit beside 128
operations, and 127 never do. A read of over 126 ranges goes through the log, and can end with an unknown outcome.

**Test.** `etcdmirror` TestGatewayAcceptsAsManyOperationsAsEtcd, on etcd and on v2.
