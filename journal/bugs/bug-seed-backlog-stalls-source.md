# A long backlog stalled the source, and the target never caught up

**Found by** a model tester, with `reports/seed-backlog-stalls-source`.

**Symptom.** 1,500,000 events were written between `cutover snapshot` and the target's start, which is 3 minutes of the planned load.
The target replayed nothing, `seed` gave up after a minute, and 12 to 15 of about 350 puts through a gateway failed.

**Cause.** The bridge watched from the snapshot's revision. etcd scanned the whole backlog under the lock that writes need, so the member's probe stalled.
That cancelled the watch and every gateway's writes. The bridge then opened the same watch on the next member.

**Fix.** A bridge reads a long backlog from a fresh snapshot of a follower, and spools later revisions meanwhile. [The decision](../etcd-backlog.md) has the options and the costs.

**Tests.** `TestMirrorReadsALongBacklogWithoutAScan` and `TestMirrorReplacesASlowScanByASnapshot` in `internal/cluster/etcd`.
On real etcd, `TestBacklogFromASnapshotEqualsThatFromWatches` and `TestStandbyCatchesUpWithALongBacklog` in `test/etcdmirror` (`external`).
