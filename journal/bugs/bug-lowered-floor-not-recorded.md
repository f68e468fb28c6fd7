# A repeated poll lost a write without a jump

A model tester of consensus restarted two nodes from old copies, and killed the only other holder of a write before they had caught up. The write was lost, and its revision was assigned again.

## Cause

A node without a leader polls again and takes the new floor. It ignored that too few peers vouched for that one.

## Fix

A lower floor without enough vouchers makes the node unproven. Keeping the old floor was rejected: it may be an uncommitted entry whose only holder never returns.

## Cost

Two restarts and the loss of the leader within one catch-up can cause a jump. The write itself is still lost, as with any two old copies.

## Test

`TestLowerBoundThatFallsWithoutVouchersIsRecorded`
