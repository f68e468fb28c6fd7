# A large delete on etcd forced a rollback

**Found by** a model tester.

**Symptom.** A delete of 600,000 keys failed and broke the mirror. One of 100,000 detached the source.

**Cause.** etcd answers no linearizable read during an apply, which counted as a lost cluster, and a probe's timeout
cancelled the write. The replay then counted as a stalled mirror.

**Fix.** A member that answers health checks keeps its calls, and gateways report a bulk write until its release. See
[the decision](../evidence-of-loss.md).

**Cost.** A mirror that stops during that replay is given up after 30 s.

**Test.** `etcd` TestLongApplyKeepsItsCall, TestBulkWriteIsReportedUntilItsRelease and
TestTransientStallNeedsBothClustersRunning.
