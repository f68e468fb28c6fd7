# The test of slow streams failed after a short outage

**Found by** a model that saw `TestSlowStreamDelaysNoOther` fail once. That run's output is not available, so the cause below is the likely one.

**Symptom.** With the source's nodes repeatedly paused for 1.9 s, 6 of 8 runs failed: the gateway had ended the stalled streams.
CPU contention alone only made the test or its setup time out.

**Cause.** The test opened raw streams on a clientv3 connection, which marks them as that library's. A gateway ends such a stream after an outage of 1 s, as documented,
because clientv3 resumes it. The test did not.

**Fix.** The stalled streams use a plain gRPC connection, whose streams last through an outage of 30 s. The workload and the assertions are unchanged.
With the same pauses, 15 of 15 runs passed.
