# Leases that npm renews with keepaliveOnce expire after retire

**Found by** a model tester of the clients, on real processes. The client listed the source and the gateways, and 10 of 10 leases of 6 s expired within 30 s of `retire`.

**Cause.** `keepaliveOnce` opens a stream on one random host. The package's retry policy covers only unary calls, and opening a stream counts as a success for the circuit breaker.

**Open.** No running server takes part in a renewal that selects a retired node, so none can repair it. Letting `retire` name such a client was not built: the package ends a
stream in the same way when it revokes an ordinary lease. The manual now tells such a client to list only the gateways.

**Test.** `internal/knownissues/testdata/npm/retired-hosts-fail-npm-renewals.sh`, expected to fail.
