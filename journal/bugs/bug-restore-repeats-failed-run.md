# A restored orchestrator continued a run that a gate had ended

**Found by** a model tester of the operator's tools. Restored from the promote's bake, it retired the source.

**Cause.** Only a move back raised the step serial that the clusters store.

**Fix.** Every interruption that the leader decides for an adopted site raises it.

**Cost.** One command to each cluster.

**Test.** `core` TestRestoredLogDoesNotRepeatARunThatAGateEnded.
