# One dead node of an empty target kept a registered source down

**Found by** a model tester. After `init` and a power loss, one target node stayed down, and the source served nothing. v0.3.0 resumed.

**Cause.** A restarted orchestrator reconciled only with a verified primary or two healthy clusters. A registered source is not verified without it, and a target that misses a member has no quorum.

**Fix.** It also reconciles if its log and the registered source have the same standalone epoch, most target nodes answer, and all of those are empty. The watermark still judges the source.
The first attempt read the nodes' phase. On real processes a promoted target passed as empty, because a node loads its checkpoint only when it joins. `Status.WasVacantAtStart` now reports the checkpoint, which shows a seed before the node stages it.
Trusting the log alone was rejected: a source that is reverted together with the orchestrator would serve beside an unreachable target.

**Cost.** With most of the target down too, the source still waits for it or for an override. The orchestrator sees the same as after that double revert.

**Test.** `core` TestRestartedOrchestratorNeedsOnlyAnEmptyMajorityOfAnUnusedTarget, and `store` TestWaitingNodeReportsWhetherItsDiskWasVacant.
