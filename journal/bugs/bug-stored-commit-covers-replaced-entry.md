# A stored commit index could cover an entry that was being replaced

**Found by** a model tester of the consensus fixes, by reading the code. It has not shown on real processes.

**Cause.** One message can replace entries and commit their replacements. The loop published the commit index first, and replaced the entries in memory microseconds later.
A log write in between stored that index beside the old entries. After a crash before the next write, a healthy node would take them for a lost history, and exit at every start.

**Fix.** Log writes use a commit index that the loop publishes after the replacement. It costs one atomic store for each batch.

**Test.** `TestStoredCommitIndexCoversNoReplacedEntry`.
