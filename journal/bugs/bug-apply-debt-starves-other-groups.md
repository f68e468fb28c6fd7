# The pause of slow writes starved other groups on a slower node

**Found by** a model tester, in the first version of [the throttle](../apply-backlog.md), which was never released.

**Symptom.** One client repeated a compare of 200,000 keys on one node. On a node that was 30% slower, another group's
large write was shed after 15 s.

**Cause.** A node had one debt for the slow writes of all nodes, and held every exclusive write while it lasted. Only the
proposer's debt paced those writes, so a slower node's never fell.

**Fix.** Each flow has its own debt, which grows only while its writes run, so a pause ends within 2 s. The longest wait
was then 0.4 s. Exempting flows that had started nothing recently would still have starved a group with regular writes.

**Cost.** Groups pause separately, so several busy ones can together take more than half of the applier. Slots still
bound what each node has in the log.

**Test.** `admission` TestThrottleHoldsOnlyTheFlowThatHasUsedTheApplier.
