# A seeded standby said that it served before it had caught up

**Found** by a model, in [a trace of the seed](../stale-notices.md).

**How it showed.** Every idle session heard that the target served, then that it did not, and later that it did. A client that fell back meanwhile would have had watches 29 s behind.

**Cause.** The lag is the age of the oldest change that a node has seen missing, so a backlog looked new.

**Fix.** `serving.Health` resumes only once the node has every change that existed when it first saw the other cluster's stream.

**Test.** `TestSeededStandbyServesOnlyAfterItsBacklog`.
