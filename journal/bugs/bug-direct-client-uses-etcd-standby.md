# A direct client of an etcd standby reads stale data, and takes locks

The manual has always listed this. **Open.**

**Why the migration cannot refuse it.** The members are unmodified, and no process of ours is on that client's path. Every switch that etcd has for it stops the mirror too:

| Switch | Against it |
|---|---|
| The corruption alarm, which [freezes](../etcd-frozen-standby.md) a former standby | It refuses the replays. |
| The space alarm | It refuses the replays' puts, and no read. |
| etcd's authentication | The migration does not support it, and the standby would keep it as the primary, where every client then needs a user. |

Only the network or the members' trusted authority can keep such a client away, and both are the operator's. A stray write stops the mirror, and is reported.

**Test.** `TestKnownIssueDirectClientTakesALockOnTheStandby` in `test/etcdmirror` is an expected failure.
