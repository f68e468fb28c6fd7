# A group that vanished stopped a rollback

**Found by** a model tester of the operator's tools. `cancel` and `rollback all` ended early when a group lost its last client or left the plan.

**Cause.** The check for a mistyped group also applied to groups that the step had listed itself.

**Fix.** A move back checks only a group that the operator named, until the step has an effect.

**Cost.** None.

**Test.** `core` TestRollbackContinuesAfterThePlanDropsAGroup.
