# The files of replaced entries have no bound

Superseded: [a restarted quorum now waits for every member](../wait-for-every-member.md).

**Found by** a model tester of [the fix that introduced them](bug-lost-history-overwritten.md).

**Symptom.** A leader was cut off with puts of 1 MB in its log, while the other nodes restarted without a restore. It then wrote a file of 27 to 50 MiB.
With 20 MiB free, its log waited for space in two runs of three.

**Cause.** The node cannot tell these entries from the only copy of a lost history, so it deletes no such file. Each value is in it twice, in base64.

**Fix.** None was tried. A bound would delete what may be an only copy, which is the worse bug. A smaller encoding would only move the limit.

**Test.** `TestKnownIssueReplacedEntriesAccumulate` is an expected failure. It does not cover the wait.
