# A burst excused a source that then became slow

**Found** by reading, and shown in the orchestrator's simulation. It was not run on processes.

**Cause.** Once a backlog had been [attributed to the load](bug-burst-detaches-source.md), that lasted until no client had waited for 2 s. A disk or a link that became slow meanwhile kept clients waiting after the burst. The source was then never detached while its lag stayed under 30 s.

**Fix.** The attribution ends 10 s after its last evidence: a rate of changes above that before the backlog, or a cluster whose clients wait and whose statuses are 50 ms late. A busy target only prolongs it. The rate is a mean of 30 s, so such a fault is excused for up to 40 s after the burst.

**Rejected:** no hold time. An overload can lower the rate of changes, and the lateness of statuses varies from one second to the next.

**Tests.** `TestSourceThatStaysSlowAfterABurstIsDetached` and `TestBusyTargetKeepsAnOverloadAttributedToTheLoad`.
