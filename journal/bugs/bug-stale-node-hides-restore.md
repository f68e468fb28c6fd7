# One stale node hid the restore of a quorum

**Found by** a model tester of the fixes to fencing and failure detection. Four nodes were restored while the fifth ran on, cut off from them. A retired source became a second primary, and a restored target blocked writes under a healthy `status`.

**Cause.** The node with the highest epoch described the cluster, even without a leader.

**Fix.** If a quorum agrees on a term and a leader, nodes without a leader determine neither the state nor the term of the cluster.

**Cost.** An election is noticed only once no quorum reports the previous leader.

**Test.** `core` TestStaleNodeDoesNotHideARestoredQuorum.
