# One emptied node prevented the fence of a restored source

**Found by** a model tester of the fixes to fencing and failure detection. The target was down except for one node with an empty disk. The bridges did not fence a source that was restored from before the migration.

**Cause.** Any answer from the target made a bridge ignore the last statuses of its other nodes.

**Fix.** A minority of empty, recovering nodes is no answer. A quorum still is, because the whole site may have been restored.

**Cost.** If the whole site is restored under running bridges and the source starts before a quorum of the target, it needs an override.

**Test.** `bridge` TestEmptiedMinorityDoesNotPreventAFence.
