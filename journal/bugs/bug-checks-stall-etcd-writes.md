# The verification, the inspection and `status` stalled a large etcd's writes

**Found by** load runs for [the backlog fix](../etcd-backlog.md), with 1,000,000 keys, and by reading etcd's source.

**Symptom.** On a single member, 799 writes failed during the verification. On three members of 3.4.23, a loop of `cutover status` made most writes fail.

**Cause.** etcd applies no write while it walks its index or hashes its database.

- Each page of the verification reached to the last key, and etcd counts a whole range whatever the limit. That was also quadratic.
- Each `status`, and each orchestrator periodically, counted all keys on the leader. One count took 0.5 to 1.6 s there.
- The inspection asked the leader for `HashKV`.

**Fix.** A page's range is bounded by a prefix that adapts to the counts, which for 1,000,000 keys counts each 6 or 7 times instead of over 30. Keys are counted on a follower.
A leader above 32 MiB is not hashed: its keys are scanned and compared with a follower's.

| `preflight` on three members of 3.5.21, 1,000,000 keys, 500 writes/s, three cores; two alternating runs | Duration | Longest write | Failed writes |
|---|---|---|---|
| Hash of the leader | 4 s, 5 s | 1.3 s, 2.0 s | 0, 28 |
| Scan of the leader | 10 s, 22 s | 0.2 s, 0.5 s | 0, 0 |

**Not shown on 3.4.23.** With the same load, a whole seed and promote succeeded, but writes took 0.8 s before the seed began, and up to half of them failed in some intervals of the
inspection, of `cutover snapshot` and of the verification. The last scans only a follower, so the three shared cores are the likely cause. No run with more cores has confirmed that.
The run on a single member was not repeated.

**Cost.** The inspection no longer compares such a leader's history or cursor, only its current keys with their values, revisions and leases. It transfers those keys from two members.
A scan's first page still counts all keys once, and a single member still counts them for `status`.

**Tests.** `TestScanReadsEachKeyOnceAndCountsFew` and `TestKeysAreCountedOnAFollower` in `internal/cluster/etcd`, and `TestInspectionComparesALargeLeaderWithoutItsHash` in `test/etcdmirror` (`external`).
