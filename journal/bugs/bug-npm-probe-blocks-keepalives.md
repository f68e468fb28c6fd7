# An npm keepalive waited behind the probe of a circuit breaker

**Found by** a model tester of the clients, on real processes, who saw it with etcd too. The case of the starting gateway came from reading.

**Symptom.** A client took locks while one gateway was cut off. Some of their leases were never renewed, and the client was not told.

**Cause.** Five seconds after it has opened, the package's circuit breaker passes one call to the host. Whatever else selects that host waits in the client for
the result, and the gateway held that call for up to 30 s. A gateway that started while it was cut off left connections in its listen queue, where
grpc-js waits without a timeout: 4 of 9 locks expired.

**Fix.** A server in an outage refuses a call that may be such a probe. That is the first call of a connection, or the first from 5 s after a failed one, as long as
nothing else arrives for 0.5 s. A sent write ends with an unknown outcome instead, from an outage of 3 s. A gateway that has reached no cluster after 1.5 s closes
new connections until it has.

That was not enough for two `Etcd3` objects in one process, which share a connection: each one's probe hid the other's, and 4 and 11 locks expired.
From an outage of 5 s, a connection that has had a failure or was opened in the outage therefore gets no call held, unless its streams keep arriving.

**Rejected.** Refusing every npm call [loses leases in an outage of the site](bug-site-outage-expires-npm-lease.md). A new connection alone does not
identify a probe, because grpc-js reuses the connection of a closed channel for up to 10 s.

**Cost.** In an outage of the site, the calls of an npm client without leases can use up their retries before their deadline, on a new connection or after a timeout. clientv3 reaches a gateway that was slow to
start only after its next backoff. With a quorum paused for 4.5 s, a model tester saw 5 of 12 first puts on a host fail with an unknown outcome after 3.1 to 4.1 s;
with `f45320d` none did. That [remains open](bug-short-outage-fails-first-npm-write.md).

**Left.** One of two such objects can still hide the other's probe, by opening a stream there at least every 3 s: 13 of 24 leases expired, and 0 of 90 without the second object.
The server sees the same calls and streams as from one client in an outage of the site, which must be held. `internal/knownissues/testdata/npm/second-npm-client-hides-probe.sh` is expected to fail. A server that is paused, or that
the client cannot reach, blocks a keepalive as it does with etcd.

**Test.** `TestNpmProbeIsNotHeld`, `TestConcurrentNpmProbesAreNotHeld`, `TestOnlyAnUnprovenLastArrivalMayBeAProbe` and `TestGatewayThatStartsIsolatedClosesConnections`.

**Superseded** by [stock-refusal.md](../stock-refusal.md).
