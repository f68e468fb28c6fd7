# A declaration is refused while a member that has joined has no leader

**Found** by a review of "End no step on a status from before it began". No release has the bug.

**Symptom.** One node of three is lost, and the other two restart and wait for it. One of them joins, because `member declare-destroyed` reached only that one, or because the other restarted before the election. Each further declaration was refused with "has not joined, but names no missing member", and the cluster had no quorum until the node that had joined was restarted too.

**Cause.** The command waited until no member was recovering without a leader and without a missing member, which it took for a first poll in progress. A member that has joined reports the same for as long as it lacks a quorum.

**Fix.** After its timeout of 8 s the command sends the declaration to the members that wait, and is refused only if none does. Each member still polls before it accepts.

**Test.** `TestDeclareDestroyedReachesAWaitingMemberBesideALeaderlessOne`.
