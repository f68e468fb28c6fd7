# Leases that npm renews with keepaliveOnce expire after retire

**Found by** a model tester of the clients, on real processes. The client listed the source and the gateways, and 10 of 10 leases of 6 s expired within 30 s of `retire`.

**Cause.** `keepaliveOnce` opens a stream on one random host. The package's retry policy covers only unary calls, and opening a stream counts as a success for the circuit breaker.

**Fixed** by [forwarding](../forwarding.md): a retired node renews. No server can repair a renewal that selects a stopped one. Letting `retire` name such a client was not built: the package ends a
stream in the same way when it revokes an ordinary lease.

**Test.** `TestSourceOnlyNpmThroughMigration` in `test/compatibility`.
