# One old watch through a gateway failed other clients' writes

**Found by** a model tester, with `reports/old-watch-fails-writes`.

**Symptom.** A watch of one key began 2,500,000 events in the past. It got no event in 30 s, and 20 of 43 puts through the other gateway failed.
Sent straight to etcd, the same watch got its event, and no put failed.

**Cause.** The gateway opened the watch on the leader, whose scan stalled the probes. That cancelled the watch and all writes, and the gateway repeated the watch on each member in turn.

**Fix.** A watch that lags by more than 4,000 revisions goes to a follower, and a stalled probe does not end it. See [the decision](../etcd-backlog.md), which also says what remains.

**The same cause elsewhere.**

- After a long disconnection, the gateway's own watch of all keys read the whole backlog, which a busy cluster outruns. It now continues at the current revision, and each client's watch loads its range.
- etcd cannot send a watch response of 2 GiB, and the reader repeated that watch for ever. It now asks for fragments after that error.

**Tests.** `TestOldWatchStallsOneFollowerAndOutlastsThat` and `TestResponseOverTheMessageLimitIsReadInFragments` in `internal/cluster/etcd`, and `TestLongBacklogOfAllKeysDelaysNoWatch` in `internal/gateway/etcdgateway`.
