# A read with an unassigned floor held its slot

**Found by** a model tester, by reading.

**Symptom.** In sync mode, a read whose `Floor` exceeded every revision ended only with its context.

**Cause.** Only an authoritative primary refused it. A sync primary retried, and a standby forwarded it again and again.

**Fix.** Any node whose copy is confirmed as current gives the same error, after which the library retries with its backoff.

**Cost.** None.

**Test.** `TestReadWithAnUnassignedMinRevisionFailsInSyncMode` in `internal/store`.
