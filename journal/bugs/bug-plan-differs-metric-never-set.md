# The metric for `plan_differs` was always 0

**Found by.** A model tester of the operator's tools.

**Symptom.** `status` raised the alert while `cutover_site_alert` denied it.

**Cause.** A replica has no plan file, and compared the running plan with itself.

**Fix.** The series is gone. The alert describes one operator's file, so only `status` can raise it.

**Cost.** None.

**Test.** `TestReplicaExportsOnlyWhatItKnows` in `internal/metrics`.
