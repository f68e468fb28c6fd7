# `status` gave a dead or quarantined standby a working mirror

**Found by.** A model tester of the operator's tools.

**Symptom.** After a forced rollback a dead target had a lag of 0 and no alert. A quarantined one was `following`.

**Cause.** The standby's health was checked only while the primary retained changes, and the state shown was the primary's, which does not
know of a fence.

**Fix.** The mirror is `unknown` throughout a migration unless both clusters are healthy and in contact. It is `broken` for a standby that
is fenced, quarantined or wiped.

**Cost.** None.

**Test.** `TestStatusAfterAForcedRollback` and `TestFencedStandbyIsNotFollowing` in `internal/orchestrator/core`.
