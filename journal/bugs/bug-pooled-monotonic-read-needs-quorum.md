# A gateway's pool held monotonic reads behind linearizable ones

**Found by** a model tester, on real processes.

**Symptom.** Without a quorum, and with 3,000 reads waiting, a monotonic read over a gateway's v1 protocol timed out after 10 s.

**Cause.** The gateway had its own copy of the choice of an admission class, without `MonotonicRead`. A forwarding node uses the same code.

**Fix.** Nodes and pools call `admission.GetReadClass`. The read took 1 ms. The proxy has that class already, and a gateway for etcd has only linearizable reads.

**Test.** `TestMonotonicReadPassesReadsThatAwaitAQuorum`.
