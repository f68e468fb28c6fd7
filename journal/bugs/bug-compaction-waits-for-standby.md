# A compaction timed out while the etcd standby was down

**Found by** a model tester, as known issue E13. It is fixed only in part.

**Fix.** A gateway uses the last position that the standby has shown it. So a client that compacts what is five minutes
old, as Kubernetes does, notices no shorter outage.

**Open.** A compaction past that position still waits, and so does any on a gateway that has not seen the standby.
Performing it would cost a seed. Answering without it would let a later read succeed below the acknowledged compaction.
A reserved key could make every gateway refuse such reads, but gateways of v0.3.0 ignore it, and a full primary, which
needs the compaction most, refuses its put. That was not built.

**Tests.** `etcdmirror` TestCompactionThatAStoppedStandbyHasPassedSucceeds. TestCompactionPastAStoppedStandbySucceeds is
an expected failure.
