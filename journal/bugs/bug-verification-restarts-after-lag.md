# A short lag of the mirror made a verification start over

**Found by** the [runs at full size](../etcd-at-full-size.md), where one takes minutes and its own reads cause the lag.

**Cause.** Each tick of the task applied `gates.max_lag`. The step ended after the gate's timeout, and the next one inspected and scanned everything again.

**Fix.** A verification that has begun tolerates a lag of 30 s. Its scans wait for their revision, and the steps after it apply the gate themselves.

**Cost.** With stopped bridges of etcd, a running verification fails 30 s later.

**Test.** `TestRunningVerificationOutlastsAShortLag` in `internal/orchestrator/core`.
