# Clients returned late to a restarted cluster

**Found by** a model tester of the client library.

**Symptom.** After the target had been down for 20 s, the last client returned 7.3 s after the first, where 3 s are documented.

**Cause.** The backoff of refused dials grew to 8 s, and the return delay began only after it.

**Fix.** That backoff is at most 2 s for the assigned cluster, and counts toward the return delay. The spread became 2.2 s.

**Cost.** A cluster that is down gets four times as many refused dials from the groups that are assigned to it.

**Test.** `TestClientsReturnInTimeToARestartedCluster` in `client/internal/route`.
