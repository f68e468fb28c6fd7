# A paused target delayed each new client by over 2 s

**Found by** a model tester, on real processes.

**Symptom.** With the target's nodes paused, `cutover kv get` took 2.17 s at the healthy source.

**Cause.** A new client [compares both clusters](bug-distant-target-is-ignored.md), and allowed four round trips of 500 ms, one of them for TCP, also to a host that had accepted at once.

**Fix.** Three round trips follow the acceptance, so a cluster 500 ms away is still compared. The command took 1.68 s.

**Rejected.** Skipping the comparison if the first cluster is linked. A linked cluster can hold another keyspace, or an older assignment.

**Cost.** A near but busy cluster has 1.6 s to answer instead of 2.1 s.

**Test.** `TestStartIgnoresAPausedClusterWithinTheRequestBound`.
