# The failure of an inserted site halted no later site

**Found by** a model tester of the steps. During `run` on a and c, `run --replace-plan` inserted b, which failed. Site c was promoted, and reported as not started.

**Cause.** On c the command only followed the queued step, which kept its predecessors.

**Fix.** A forward step that inserts or reorders a site before a waiting one is refused on all sites. Changing the predecessors was rejected: reordered sites could wait for each other.

**Cost.** During a step, a site can only be appended. A site whose step has already started continues.

**Test.** `core` TestRunIsRefusedIfAQueuedSiteGainsAPredecessor.
