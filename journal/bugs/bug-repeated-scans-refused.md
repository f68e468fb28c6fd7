# Quick transactions with several ranges were refused

**Found by** a model tester of the clients.

**Symptom.** Transactions that `f45320d` served quickly got `ReplyTooLarge`: several limited ranges over one large prefix, disjoint ranges after a wide one, or five compares of 400,000 keys.

**Cause.** The [fix for uncharged work](bug-uncharged-transaction-work.md) assumed 31 old deletes beside every key, from the fourth scan that overlapped any earlier one.
Replicas trim those deletes at different times, so they cannot be counted.

**Fix.** Scans no longer do that work. Each index node has a bit mask of its live records or children, which is valid at any revision after its last change.
Compares and ranges at the current revision therefore pay only for their keys. A range at an earlier revision still passes old deletes, and searches versions, around the keys that have changed since,
also through the write itself. Only those keys count 32 times, and only in a range that fits in none of four passes of disjoint ranges.

Seconds for one write just under the limit, on 3 million records. One run each, side by side on a machine with a load of over 300:

| Live records | Compares, without and with the mask | Filtered ranges, without and with |
|---|---|---|
| all, inserted in random order | 1.4, 1.3 | 2.7, 2.6 |
| 1 of 32 | 10.3, 4.5 | 17.3, 8.0 |
| 1 of 500 | 36.6, 3.0 | 64.9, 5.5 |

A second run with the mask took up to 8.4 s. What remains is a cache miss for each key's leaf. Loading the children in advance gained nothing, and was dropped.

**Cost.** The slowest accepted write among old deletes takes about three times as long as among none; the weight had refused it. The mask takes half of a node's key count, which now ends at 2³².
More than four overlapping ranges at an earlier revision are still refused if they meet about 300,000 changed keys in all.

**Second fix.** A model tester of this fix measured 9 to 15 s on a real node for 195 ranges over 50,000 keys among 1,550,000 deleted ones, and up to 23 s with a sort by value beside other load.
`f45320d` took 23 to 26 s beside that load. The weight had refused this write together with the quick ones, and a lower limit would refuse writes that `f45320d` serves.
Most of that time went into reaching the same leaves again. After its first 1,024 keys, a write now lists the live records of each small subtree that it scans, and its later ranges use those lists.
That costs 8 bytes for each scanned key until the write ends, and changes no result. Seconds for a sort by value at the limit, in the store alone, one run each on a busy machine:

| Keys | Before | After |
|---|---|---|
| 1 of 32 live, inserted in order, empty values | 8.3 | 0.6 |
| 1 of 32 live, inserted at random, 100 bytes | 21.6 | 5.9 |
| 1 of 4 live, likewise | 10.2 | 5.5 |
| all live, likewise, 8,000,000 examined | 5.6 | 4.4 |

**Third fix.** Each examined record still misses the cache, with or without deletes, so from feature version 4 the limit is 2,500,000. At the worst rate above that is 1.5 s; it was not timed again.
A limit of 250,000 would refuse the five compares of 400,000 keys again, and one over the planned 2,000,000 keys. Deletes have no limit yet. The test is `TestWriteThatExaminesMillionsOfKeysIsRefusedFromVersion4`.

**Tests.** `TestScanLimitChargesRepeatedScansAndComparisons`, `TestRepeatedScansOfAWriteUseItsLists` and `TestScanDoesNotVisitOldDeletes` in `internal/mvcc`.
