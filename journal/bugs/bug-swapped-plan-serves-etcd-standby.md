# A gateway whose plan swapped the clusters served the etcd standby

**Found by** a model tester. One gateway restarted with `source` and `target` exchanged, and the right migration id. In async mode it served the standby, and a lock had two holders.

**Cause.** An epoch names its primary only by side, and the side came from the plan alone. Both clusters hold the same epoch and identity keys.

**Fix.** The cursor is not mirrored, and only a standby has one in its epoch's own link. A cluster with such a cursor, whose epoch names the reader's side for it as the primary, now counts as foreign for every role.

**The bridges.** A tester then showed that a swapped bridge took the primary for a standby, and renewed its dead leases for ever. A bridge now renews only beside a standby's cursor, which a primary has only until its seed's snapshot is published. `TestBridgeWithSwappedClustersKeepsNoDeadLease` covers that.

**Limit.** From its restore until its first replay, a standby has the same keys as its primary had at the snapshot. A swapped gateway then has only the real primary's later epoch as evidence, so it must reach that cluster. It then marks the standby as reverted, which costs that seed, as a second tester showed. No fix was attempted. `TestKnownIssueSwappedGatewayMarksARestoredStandby` is an expected failure.

**Cost.** None.

**Test.** `TestGatewayWithSwappedClustersServesNoStandby` in `test/etcdmirror`, with a mutation.
