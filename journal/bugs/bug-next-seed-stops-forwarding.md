# The next seed stopped the retired nodes' forwarding

**Found by** a model tester.

**Symptom.** The next target was lost between its attach and its link. The retired nodes served nobody until the next
step, and every lease there was lost.

**Cause.** A closed link keeps its members. In async mode `Control.Excludes` took the retired source for the standby.

**Fix.** A closed link has no standby. A multiplexed session that returns to a node's store now also gets its ticks,
which the forwarding wrapper had dropped; that was found by reading.

**Cost.** None.

**Test.** `forwarding` TestOnlyALaterStateWithoutTheClusterRetiresANode.
