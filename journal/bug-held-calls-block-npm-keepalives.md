# Held npm calls kept keepalives on an isolated gateway

**Found by** a model tester of [the fix for a site's outage](bug-site-outage-expires-npm-lease.md). With one gateway cut off and 300 reads a second, a second client acquired 5 to 28 held locks.

**Cause,** inferred. That fix held npm calls for 30 s. They took all of the connection's streams, so a new keepalive stream queued in the client, where the gateway could not refuse it.

**Fix.** A server that has been busy during the outage refuses npm calls from 5 s. Refusing only while it is busy failed in both runs.

**Cost.** With over 512 held calls, an outage of the whole site can again open every circuit breaker, and cost leases of about 5 s.

**Test.** `etcdapi` TestBusyServerRefusesHeldNpmCallsEarly.
