# The failure of an inserted, promoted site halted no retire

**Found by** a model tester of the operator's tools. During `run --retire` on a and c, the command was repeated with a promoted b before c. Site b failed, and c was retired.

**Cause.** The [order check](bug-inserted-site-halts-no-later-site.md) took a promote as proof that b had finished the queued step, because a site's bounded history may drop that step. It also accepted a site on which the step had been interrupted.

**Fix.** A queued step records the predecessors that have finished. Any other earlier site must be running that step, or show it as done.

**Cost.** One field in log format 3.

**Test.** `core` TestRunIsRefusedUnlessEachPredecessorRunsOrHasFinishedTheQueuedStep. TestRepeatedRunFollowsAfterAFinishedSiteHasForgottenIt covers the bounded history.
