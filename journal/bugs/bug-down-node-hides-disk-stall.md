# A node that was down hid a disk stall

**Found by** a model tester of the fixes to fencing and failure detection. In sync mode one target node was down and the disks of two had stalled. No write succeeded and no recovery ran.

**Cause.** The recovery counted an absent node as one with an idle disk. `status` had its own, correct computation.

**Fix.** Both use one computation, which omits nodes that are down, or idle without the leader.

**Cost.** None.

**Test.** `core` TestAbsentNodeDoesNotHideADiskStall.
