# A removed node with a full disk did not exit

**Found by** a model tester.

**Cause.** The Raft loop saved the membership before it returned `ErrRemoved`, and that write waited for space.

**Fix.** The node stops first, and then tries the write once. Without the record, its next start learns of the removal from its peers. There is no cost.

**Test.** `TestRemovedNodeStopsOnAFullDisk`.
