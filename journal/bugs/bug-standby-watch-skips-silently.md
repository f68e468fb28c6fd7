# A watch from a lost history skipped an event on the standby

**Found by** a model tester of the core's fixes. Watches received revision 4, and a restore then gave that number to an uncommitted write of the backup.
On the standby they continued with revision 5, without that write's event or an error.

**Cause.** A mirror page that ends at an uncertain revision [announces the gap](bug-earlier-watch-ends.md), but the check of a watch's first cursor looked only at the gaps that the store had reached.

**Fix.** `Store.CheckGapEnd` includes the announced gap. No checkpoint holds the announcement, so the hub repeats the check at the first dispatch after a loaded revision that proves to be uncertain.
Such a watch could receive the checkpoint's events before it ended, so [a later fix](bug-standby-reads-uncertain-revision.md) stores the announcement instead.

**Rejected.** `CheckCertain` cannot use the announcement, because replicas must agree on its result. Repeating the check at every new gap would end, after an ordinary restart of the primary,
watches that were attached before it.

**Cost.** A watch that names an uncertain revision without `GapEnd` now ends on the standby before the jump, as it did after it.

**Test.** `watch` TestUncertainCursorIsCheckedBeforeTheBump.
