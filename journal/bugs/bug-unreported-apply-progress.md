# A busy cluster was rolled back as stalled

**Found by** a model tester of limits and memory. In sync mode, 3,000 revocations of 250 keys each caused a forced rollback, and so did one put
with a range that returned the 10 newest of a million keys.

**Cause.** A write reported progress after each 256 keys, counted from its own start, so a run of smaller writes reported none. A sort counted nothing.

**Fix.** The count is the store's and carries over between writes. Each comparison, and each key that a scan passes, counts.

**Cost.** A node that applies small deletes without a pause for 100 ms now counts as busy, which delays a recovery for as long as that lasts.

**Tests.** `mvcc` TestSmallDeletesAddUpToBulkProgress and TestSortReportsBulkProgress.
