# The holder of an ended lease could revoke a later one with its id

**Found by** a model that read the library while it fixed the reuse of lease ids. It was not seen on real processes.

**Cause.** `Client.Revoke` takes an id, and checks the grant only while the client renews that lease. A deferred call after the
lease's end, as in `kv lock`, went by the id alone.

**Fix.** `Lease.Revoke` always names its grant, and `kv lock` uses it. `Client.Revoke` keeps its meaning: remembering ended grants
would make it refuse a deliberate revocation of another client's lease.

**Cost.** One more method. A program that reuses ids must call it.

**Test.** `TestRevokeOfAnEndedLeaseNamesItsGrant` in `client`.
