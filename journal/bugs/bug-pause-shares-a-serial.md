# The log and a cluster disagreed on a pause

**Found by** a model tester of the operator's tools. A pause from before an upgrade never reached the clusters, and one that only a stopped cluster held did not return after a restore.

**Cause.** Only serials were compared. The earlier rules gave a pause none, and an adoption took that of the pause that it missed.

**Fix.** A disagreement at an equal serial pauses the site under the next one.

**Cost.** In doubt the site is paused, and needs a `resume`.

**Test.** `core` TestPauseOfTheEarlierRulesReachesTheClusters and TestPauseReturnsWithAClusterThatTheReconciliationMissed.
