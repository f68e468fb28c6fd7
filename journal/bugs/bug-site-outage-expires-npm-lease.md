# An outage of the site expired npm leases after its end

**Found by** a model tester of the changes to the etcd API and the locks, on real processes.

**Symptom.** After 7 s without a quorum, an npm client that also read a key lost its leases of 5 and 6 s.

**Cause.** Every host refused its held calls at 5 s. That opened all circuit breakers, so no keepalive stream could be reopened when the outage ended.

**Fix.** npm calls are refused from 30 s, like those of other libraries. Keeping a keepalive stream that opens late in an outage was rejected:
its lease would expire on an isolated node.

**Cost.** An npm call that reaches an isolated server waits until its deadline or until that outage has lasted 30 s.
An outage of the site of over 30 s still lasts up to 5 s longer for an npm client.

**Test.** `TestNpmKeepalivesAndCallsLeaveAServerWithAnOutage`.
`TestKnownIssueLongOutageOpensTheCircuitBreakerOfAnNpmLeaseHolder`, an expected failure, shows the refusals from 30 s.

**Superseded** by [stock-refusal.md](../stock-refusal.md).
