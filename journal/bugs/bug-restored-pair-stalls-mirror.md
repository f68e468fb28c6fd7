# Running bridges stalled the mirror after both clusters were restored

**Found by** a model tester of the orchestrator's fixes. In async mode the lag grew without an alert, and `move` and `run` were refused. `f45320d` has it too.

**Cause.** A bridge kept its cursor across the restore. The source answered each read beyond its position with an empty batch, until it had made as many changes as it had lost.

**Fix.** After an empty batch, a stream ends if its cluster is on another branch than at the stream's start. A restored primary always is.
Comparing the cursor with a status was rejected, because a stale status would end healthy streams.

**Cost.** Every revision jump restarts the stream once, which takes 25 ms and logs a warning.

**Test.** `store` TestRunningBridgeMirrorsAfterBothClustersAreRestored.
