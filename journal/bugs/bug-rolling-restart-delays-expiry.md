# A rolling restart stopped the lease clock for 5 s

**Found by** a model tester of the core, whose record had a dead lease that ended 7.8 s late. It showed in 4 of 5 trials that stopped the leader as soon as a restarted follower was ready.

**Cause.** A node took "no tick since I recovered" for a restart of the whole cluster. That also holds if the leader stops within 100 ms of the recovery.

**Fix.** The grace also needs a revision jump since the node's own checkpoint. A restarted quorum always makes one. Watching for the restart command
was rejected, because a node that catches up from a peer's checkpoint never applies it.

**Cost.** A node that restarts again during the grace, from a checkpoint with the jump, ends the grace if it leads. One that replays an earlier jump can still add a needless grace.

**Test.** The case "only this node has restarted" of `lease` TestOnlyAClusterRestartWithLeasesHasAGrace.
