# `rollback all` left unlisted groups on the target

**Found by** a model tester of the operator's tools. The target took over from a restored source, and `rollback all` succeeded.
A client of a group that the plan omits then started, and was routed to the target.

**Cause.** A takeover points the default route at the new primary. The rollback moved only groups with a plan entry, a client or a route of their own.

**Fix.** It moves the default route last, under the reserved name `all`, from feature version 3. Resetting all routes in the handover was rejected: every client would move at once, without pacing.

**Cost.** One more task after a takeover.

**Limit.** By reading, an orchestrator replica of feature version 2 that becomes the leader before this task ends stops there with `group "all" has no clients`. Repeat `rollback all` under an upgraded leader.
Omitting the task while such a replica remains was rejected: the step would succeed with the wrong route. So it would if the move were part of a task that such a replica accepts, because that build cannot move the default route.

**Test.** `core` TestRollbackAllReturnsTheDefaultRoute. TestKnownIssueOlderLeaderRefusesTheDefaultRoute is an expected failure: it applies that build's check to each logged task.
