# A starting gateway of etcd accepts connections before it serves

**Found** while tracing a call of 2.4 s in `TestKubernetesThroughEtcdMigration`, just after a gateway had taken a member's address.

**Cause.** The gateway completed handshakes at once, but has no epoch until its first poll of the target has ended. That takes 300 ms if the target refuses connections and 3 s if it drops packets, and the checks of the source follow. gRPC's round robin sends calls to each endpoint that has completed a handshake, so they waited although two others could answer. The gateway of v1 and v2 already delayed its handshakes.

**Fix.** Connections stay in the listener's backlog until the gateway has read a revision, knows that it may not serve, or has waited 4 s. A gateway that cannot reach its primary therefore reports its status 4 s later.

**Test.** `TestStartingGatewayAcceptsNoConnectionBeforeItServes`. The failed run's logs were not kept, so this delay's part in that call is unknown; see [flaky tests](../flaky-tests.md).
