# An npm keepalive waited behind the probe of a circuit breaker

**Found by** a model tester of the clients, on real processes, who saw it with etcd too. The case of the starting gateway came from reading.

**Symptom.** A client took locks while one gateway was cut off. Some of their leases were never renewed, and the client was not told.

**Cause.** Five seconds after it has opened, the package's circuit breaker passes one call to the host. Whatever else selects that host waits in the client for
the result, and the gateway held that call for up to 30 s. A gateway that started while it was cut off left connections in its listen queue, where
grpc-js waits without a timeout: 4 of 9 locks expired.

**Fix.** A server in an outage refuses a call that may be such a probe. That is the first call of a connection, or the first from 5 s after a failed one, as long as
nothing else arrives for 0.5 s. A sent write ends with an unknown outcome instead, from an outage of 3 s. A gateway that has reached no cluster after 1.5 s closes
new connections until it has.

**Rejected.** Refusing every npm call [loses leases in an outage of the site](bug-site-outage-expires-npm-lease.md). A new connection alone does not
identify a probe, because grpc-js reuses the connection of a closed channel for up to 10 s.

**Cost.** In an outage of the site, a lone npm call on new connections can use up its retries before its deadline. clientv3 reaches a gateway that was slow to
start only after its next backoff.

**Left,** by reading. Two `Etcd3` objects of one process share a connection, so the calls of one can hide the probe of the other. A server that is paused, or that
the client cannot reach, blocks a keepalive as it does with etcd.

**Test.** `TestNpmProbeIsNotHeld`, `TestOnlyAnUnprovenLastArrivalMayBeAProbe` and `TestGatewayThatStartsIsolatedClosesConnections`.
