# A clock correction stopped a starting node

**Found by** a model tester. A node booted with its clock an hour behind, and the clock was corrected before it reached a peer. It exited with status 78, as if another process had its name, and its cluster waited for it.

**Cause.** A rival that started between this process and now is a successor. The start came from the wrong clock and "now" from the corrected one, so the predecessor fell between them.

**Fix.** The interval's length comes from the monotonic clock.

**What remains.** If the clock was behind and the node waits for its peers until that clock passes the predecessor's start, it still exits. Start times cannot tell that from a successor. No data is lost, and a restart ends it.

**Test.** `consensus` TestCorrectedClockDoesNotMakeThePredecessorASuccessor.
