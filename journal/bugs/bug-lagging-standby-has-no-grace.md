# Leases got no grace after a promote or a late resume

**Found by** a model tester of the core. The target lacked the source's last grant or tick, every process restarted, and a promote completed at once.
A lease of 5 s without renewals ended 6.4 s after the restart, and 12.1 s after it without the lag. In a second case the orchestrator started 10 s after the nodes,
and the lease ended 5.4 s after service had returned.

**Cause.** `lease.Restart` measured from the node's own recovery. Changes that the mirror delivered after that looked like the work of a primary that had kept running,
and the 5 s passed while the cluster was unproven and refused every client.

**Fix.** The state machine notes whether it held leases at the latest revision jump and has applied no tick since. The 5 s start when a node sees a jump that is not lossless,
and not before its cluster is proven. The two leases now end after 11.9 s and 10.3 s.

Sampling the clock every 100 ms was rejected: a standby that catches up past an old jump, and is promoted at once, would add a needless grace.
A lossless jump starts none, because a forced rollback must not restart leases. The flag is not replicated, so no format changes.

**Cost.** A dead lease also lasts 5 s longer after an override, after a takeover by an async standby, and after a quorum's restart in which the leader kept running.

**Test.** `store` TestPromoteAfterARestartKeepsTheGraceOfALeaseThatTheStandbyLacked, and `lease` TestOnlyAClusterRestartWithLeasesHasAGrace.
