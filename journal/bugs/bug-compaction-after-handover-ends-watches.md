# A compaction just after a handover of etcd ended all watches of a gateway

**Found by** a model tester, with `tester-clients/handover-compacts-running-watches`: 13 of 20 times, with a compaction every 0.1 s.

**Cause.** A gateway reopens its one watch in each epoch, at a revision before the step's own. Any gateway could compact past that meanwhile.

**Fix.** A gateway holds a compaction until its epoch is 1 s old, but for at most 1 s. The script then lost 0 of 20.

**Cost.** That wait. The gateways do not coordinate, so one that takes over 1 s to reopen its watch can still be overtaken, like any lagging watch on etcd. Its clients are told.

**Test.** `TestCompactionAfterAHandoverEndsNoWatch` in `test/etcdmirror`.
