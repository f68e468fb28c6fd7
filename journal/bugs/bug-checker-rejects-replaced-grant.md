# The checker rejected a lease that `Grant` had replaced

**Found by** a model developer, in `flow-half-cpu` with one follower at a lower CPU priority: six false violations of `lease_state`, "has 0 acknowledged grants".

**Cause.** If a grant's reply is late, [`Grant` renews the lease and replaces it if it has expired](bug-overload-loses-live-lease.md). The history then has that renewal, but only the second lease's grant.

**Fix.** A lease needs no grant if all its renewals were sent during one grant of its client that took at least half the TTL, none was confirmed, and no other request names it. It must also have lasted its TTL from the start of that grant, which a model tester found missing. The history of that run passed the invariants before that last condition, and was not kept.

**Test.** `history` TestLeaseRules has that case, and three that must still fail: an early expiry, a confirmed renewal, and one after the grant.
