# The manual promised to detect files that were overwritten in place

**Found by** a model tester. After a crash, `cp -a` over the data directories lost 20 writes unnoticed.

**Cause.** An edit dropped the caveat. The recorded file identities change only at a new segment or a clean stop.

**Fix.** The caveat is back. The loss is that of [an unwitnessed revert](../witnesses.md#what-remains), which stays open.

**Test.** `TestKnownIssueUnwitnessedRevertLosesWrites` is an expected failure.
