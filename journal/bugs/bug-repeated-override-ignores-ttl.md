# A repeated override ignored a longer `--longest-ttl`

**Found by** a model tester.

**Symptom.** The operator corrected an override with `--longest-ttl 600s`. It exited with 0, and the lock delay stayed
at 120 s.

**Cause.** Both overrides finished as soon as the cluster was the primary.

**Fix.** If the stated TTL exceeds the one that the delay is known to cover, the takeover is repeated; see
[lock-delay.md](../lock-delay.md). A stated TTL below the shortest lease, 5 s, is raised to it.

**Cost.** The repetition ends every lease again, and the standby needs a new seed. Below feature version 5 the cluster
does not record the covered TTL. A repetition without the orchestrator's record then takes over again while the delay
lasts, and does nothing after it.

**Test.** `core` TestRepeatedOverrideWithALongerTTLTakesOverAgain and its standalone twin; `simulation`
TestCorrectedOverrideGivesNoLockTwoHolders, with a mutation.
