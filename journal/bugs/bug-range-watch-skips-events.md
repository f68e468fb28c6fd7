# A watch through an etcd gateway could skip events

**Found by** a model that read etcd's `sendLoop`. It holds a new watch's events back until it has sent `created`, but lets a progress response pass them. The gateway requested progress from the start, and took the answer to mean that there was no event.

**Reproduction.** 64 loops opened range watches at the head of etcd 3.7.4, under four writers of the watched key, and checked the first revision.

| Conditions | Watches | Skipped an event |
|---|---|---|
| No fault | 21,344 | 0 |
| etcd paused for 30 ms in every 50 | 30,951 | 19 |
| The same, fixed | 30,489 | 0 |

The first request follows after 20 ms, so both must be in etcd's buffer at once. That is why the first attempt showed nothing.

**Fix.** Progress is requested only after `created`. etcd sends the held events right behind that response.

**A second gap,** found in etcd's changelog: the deletes of the compaction revision reach a watch only from 3.4.36 and 3.5.18 (pull requests 19251 and 19249). We trusted 3.4.34 and 3.5.16, which only keep them. This was not run on those releases.

**Cost.** On 3.4.34, 3.4.35, 3.5.16 and 3.5.17 an old watch now reads all keys, as on earlier ones.

**Tests.** `TestRangeWatchSkipsNoEventThatEtcdHoldsBack` and `TestWatchOfTheCompactionRevisionEndsWhereEtcdMayOmitDeletes`.
