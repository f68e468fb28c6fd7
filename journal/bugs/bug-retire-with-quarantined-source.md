# Retire passed with a quarantined source

**Found by** a model tester, once. The simulation then showed it at its first attempt.

**Cause.** The gate counted clients and ignored the quarantine. A retire tells the operator to stop the source, which held the only copy of acknowledged writes.

**Fix.** `retire` is refused until the quarantine is resolved. A source that does not answer cannot be examined, and can still be retired.

**Cost.** The operator must run `recover --discard` first.

**Test.** `simulation` TestRetireIsRefusedWhileTheSourceIsQuarantined.
