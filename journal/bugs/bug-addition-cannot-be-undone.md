# A second voter could not be removed

**Found by** a model tester.

**Symptom.** `member add` took a one-node cluster to two voters, which tolerate no failure, and `member remove` was then
refused.

**Cause.** No voter could leave a cluster of three or fewer.

**Fix.** One of two voters may leave. Refusing the addition was rejected: growing one node at a time works, and an
interrupted `member add n2 n3` leaves two voters anyway.

**Cost.** None. The leader decides this, so one of v0.3.0 still refuses.

**Test.** `membership` TestStepsContinueFromTheMembership.
