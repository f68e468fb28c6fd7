# `bench` misjudged a forced rollback of etcd, and stalled a large standby

**Found by** the fault matrix and the [runs at full size](../etcd-at-full-size.md). These are faults of the test bed.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `etcd-007` and `etcd-013` reported a revision "replayed with different events". | By the recorded revisions and the code: the mirror advanced during a takeover, which then stopped the cursor in a revision of its own. `bench` took each put of the cursor for a replay. | Only a cursor with a positive revision is one. The case is a fork after a fault, and the checker judges what clients saw. | `TestOnlyAnAdvanceOfTheCursorIsAReplay` |
| The same cases timed out in their next seed. | The target was quarantined (known issue E10), and `bench` followed that advice only after `fill_quota`. | It discards after any fault. The checker still fails a run that loses an acknowledged write. | The two cases |
| After a catch-up of 600,000 revisions, the target's members stalled for 2 to 3 s in turn, and the verification did not end. | The direct watch of `bench` gets at most 10,000 revisions a second once it lags, and the bridge replayed 12,000. Each of its rounds scanned the backlog. | On a standby it skips a backlog above 16,000 revisions. Those are not compared one by one; the verification and the final scans cover their result. | `TestDirectWatchSkipsALongBacklogOfAStandby` |
| None; found by reading. | A scan's pages all reached to the last key, and etcd counts the whole range for each. | Ranges of about 10,000 keys. | `TestScanRangesCoverTheKeyspaceOnce` |

**Undone:** the discard after any fault and the skipped backlog, with the latter's test, because both [loosened the checks](../etcd-at-full-size.md#review-of-the-changes-to-the-bench).
