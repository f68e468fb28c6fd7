# One isolated replica suppressed or raised an alert rule

**Found by.** A model tester of the operator's tools.

**Symptom.** With a follower that could not reach the clusters, `CutoverSiteAlert` never fired for a quarantine. A replica that missed a
`retire` raised the critical `CutoverRollbackUnavailable`.

**Cause.** The rules took a minimum or a maximum over all replicas, and each gives one wrong replica the decision in one direction.

**Fix.** A site's rules use the leader's series, and while there is no leader those of at least half of the replicas. A first fix kept the
minimum and maximum for that case, so one replica still decided. The leadership already moves to a replica
that reaches more clusters. `CutoverWritesBlocked` keeps its minimum, because one replica that sees writes acknowledged is proof.

**Cost.** The rule file must be loaded again, and CI installs Prometheus. Without a leader and with two replicas left, either can raise
an alert, and neither can suppress one. `disk_full` fires for any replica, because only that one knows its disk.

**Test.** `TestIsolatedReplicaNeitherRaisesNorSuppressesASiteRule` in `internal/metrics`.
