# A new watch dropped a pending progress request

**Found by** a model tester, on real processes.

**Symptom.** A progress request waited for a lagging watch. The client put a key and watched from the next revision, and the request was never answered.

**Cause.** The new watch counted as one of a future revision, because its start was compared with the revision at the request.

**Fix.** It is compared with the latest known revision. The answer still waits until it holds for every watch.

**Test.** `TestProgressRequestOutlastsANewWatchAtTheNextRevision`.
