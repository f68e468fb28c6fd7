# One isolated replica suppressed or raised an alert rule

**Found by.** A model tester of the operator's tools.

**Symptom.** With a follower that could not reach the clusters, `CutoverSiteAlert` never fired for a quarantine. A replica that missed a
`retire` raised the critical `CutoverRollbackUnavailable`.

**Cause.** The rules took a minimum or a maximum over all replicas, and each gives one wrong replica the decision in one direction.

**Fix.** A site's rules use the leader's series, and all replicas' only while there is no leader. The leadership already moves to a replica
that reaches more clusters. `CutoverWritesBlocked` keeps its minimum, because one replica that sees writes acknowledged is proof.

**Cost.** The rule file must be loaded again, and CI installs Prometheus. Without a leader an isolated replica can still decide a rule,
while `CutoverOrchestratorHasNoLeader` fires.

**Test.** `TestIsolatedReplicaNeitherRaisesNorSuppressesASiteRule` in `internal/metrics`.
