# A limited client could use another's lease after a collision

**Found by** a model's review of [the design](../authorization.md), which stated it.

**Cause.** Ownership was a 23-bit hash of the name in the lease's id. Two names of an outside authority can share it, and one in 8 million of the ids that the store chooses has a given owner's hash.

**Fix.** From feature version 5 the store records the owner, and hides the lease from other limited clients. See [lease owners](../lease-owners.md).

**Still open.** The hash alone protects a lease in front of etcd, one from before version 5 or from etcd, and one whose id a client without limits chose. etcd stores nothing with a lease, and an anchor exists only from the seed to the retire.
In front of etcd the id's 63 bits must therefore hold both the owner and a serial number that no stale client repeats, so a wider hash only trades one collision for the other.
A key that names the owner would cost a revision for each grant, which direct clients would see before the seed and after the retire. A chosen id's `GrantID` cannot change, because released libraries compute it.

**Why the rest cannot be fixed.** Take a lease whose id has client A's hash. In one run a gateway of v0.3.0 has granted it to A. In another, etcd has chosen that id for a client without limits, or that client has chosen it.
etcd then stores the same id and TTL, and no key, and the gateway that is asked may have started since. A's renewal must succeed in the first run, for as long as A lives, and must fail in the second.
A key that names the owner would only separate two limited clients with one hash, which `cutover certs` already refuses. The store's leases from before version 5 are in the same position. No fix was built.

**Cost.** 10 bytes in each request of a limited client, and 2 in each stored lease whose id the store chose.

**Test.** `TestOnlyItsOwnerFindsALeaseFromVersion5` in `internal/state`, and `TestClientsWithOneLeaseTagDoNotShareLeases` in `test/authorization`. `TestLeaseOnEtcdHasOneOwner` is an expected failure.
