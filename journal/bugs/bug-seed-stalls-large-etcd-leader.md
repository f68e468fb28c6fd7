# The inspection and the snapshot of a seed stalled a large etcd's leader

**Found by** the [runs at full size](../etcd-at-full-size.md), with 2,000,000 keys.

**Symptom.** One run collapsed in the inspection, and another while `cutover snapshot` copied 1.8 GB. Both ended in [the overload by renewals](bug-renewals-collapse-etcd.md).

**Cause.** The [scan that replaces the leader's hash](bug-checks-stall-etcd-writes.md) searched for its page bounds on the leader too. Its first ranges hold nearly all keys, and etcd applied no write for 0.55 to 0.63 s while it counted each.
The snapshot came from the member that takes the calls, which is the leader.

**Fix.** Only the follower searches. The leader is asked for exactly the range of each page, so it counts each key once and at most 16,384 at a time. A snapshot comes from a follower if one answers, after a linearizable read there.

By reading, a third cause: one failed call to the standby closed a bridge's reader, and the next had to copy another snapshot. With a long backlog the bridge now keeps its reader for 15 s without progress.

**Cost.** The two members are read in turn instead of concurrently. The inspection of 2,000,000 keys under load takes 60 to 110 s.

**Tests.** `TestComparisonCountsOnlyOnePageAtATimeOnTheLeader`, `TestSnapshotOfASeedComesFromAFollower` and `TestMirrorKeepsItsReaderThroughAShortStallOfTheStandby` in `internal/cluster/etcd`.
Each fails when its part of the fix is removed.
