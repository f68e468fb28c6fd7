# status advised removing an etcd member that delayed nothing

**Found by** a model tester.

**Symptom.** With one follower of the standby paused, `status` called the rollback delayed and named
`etcdctl member remove`. `rollback all` then took 0.15 s.

**Cause.** The orchestrator had seen that member idle earlier in the term. The command, a new process, had not.

**Fix.** The command takes the obstacle from the orchestrator's leader, if that sees the cluster healthy.

**Cost.** None.

**Test.** `cli` TestStatusTakesTheObstacleOfALeaderThatSeesTheCluster.
