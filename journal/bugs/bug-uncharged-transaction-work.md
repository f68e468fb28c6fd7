# One transaction stopped all writes

**Found by** a model tester of limits and memory, with two transactions that each had one put. One had 4,032 ranges at a revision before
500,000 keys were created. The other had 64,000 ranges that sorted 20 equal values of 1 MiB. No write succeeded for 45 s, and a restart replayed the entry.

**Cause.** The limit on a write counted the keys that a range finds, not those that it passes, and no bytes. Reading the same paths showed three more:
a compare of large values, and the measurement of the reply, which for each range passed every key that the write had deleted or put.

**Fix.** From feature version 3 a write is charged for keys that exist only after a range's revision, for each KiB compared, and for the measurement's seeks.
All of it follows from the history after the compaction revision, so replicas agree whatever they have trimmed.

An entry of version 2 may have been applied and acknowledged, so its outcome and reply must stay. Its ranges now share their work instead:
subtrees that were empty over an interval of revisions are skipped, comparisons of long equal prefixes are recorded, and the measurement seeks past deleted ranges.

A model tester of the core found the measurement's case independently. A model tester of this fix then stopped writes for 12 to 45 s with transactions just below the new limit:
sorts of values under 1 KiB, ranges among 31 old deletes for each key, and keys with 500 versions. A sort now counts its comparisons. The other two cannot be counted equally on every replica, and
need many passes over the same keys to matter. So repeated scans counted each key 32 times, which [refused too much](bug-repeated-scans-refused.md).

**Rejected.**

- Refusing the old entry on replay: a replica that had waited for it would differ.
- Applying it without its ranges: the old limits decide by their results, so they must run anyway.
- Charging every visited record: old deletes stay in the index until each node trims, so the count differs between replicas.
- Charging all events since the revision: an hour at the planned load would refuse a range of one key.

**Cost.** Some writes that took seconds are now refused, such as 127 ranges before the creation of 500,000 keys, or a whole sort by value of about 1 GiB.

**What remains.** An old entry with tens of thousands of separate deletes and as many ranges over them,
or with compares of many gigabytes, still takes as long on replay as it did.

**Tests.** `mvcc` TestAcceptedWriteDoesNotRepeatUnchargedWork (each case ran past its minute before) and TestScanLimitChargesAllWork;
`state` TestRangesAtAnOldRevisionAreChargedFromVersion3.
