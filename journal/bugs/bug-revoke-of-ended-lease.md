# The holder of an ended lease could revoke a later one with its id (partly fixed)

**Found by** a model that read the library while it fixed the reuse of lease ids. A test on real nodes then showed it.

**Cause.** `Client.Revoke` takes an id, and checked the grant only while the client renewed that lease. A deferred call after the
lease's end, as in `kv lock`, went by the id alone, and deleted another client's keys.

**First fix.** `Lease.Revoke` always names its grant, and `kv lock` uses it. We left `Client.Revoke` alone, because remembering ended grants
makes it refuse a deliberate revocation of another client's lease. But programs for `f45320d` have only that method.

**Second fix.** The client remembers the grants of its last 16,384 ended leases, and `Client.Revoke` names them. A refusal loses nothing, and it is the
answer that the client already gave until it had noticed the end.

Forgetting a grant after one call was rejected: an explicit and a deferred call often follow each other. So was forgetting it at `ErrLeaseExists`:
a former holder that waits to get its id back sees that error, and still revokes at its exit.

**Regression.** A model tester of the clients found that the second fix leaked a lease. A client that had held an id granted it again, got an unknown outcome,
and called `Client.Revoke`, which named the old grant. The id stayed in use for the whole TTL. We let a grant that succeeds or has an unknown outcome
make the client forget the id's earlier grant, also that of a `Lease` whose end it has not yet noticed. Without a new `Lease`, the call then went by the id alone.

**Third fix.** If that grant had no effect, the call ended another client's lease, which a model developer showed on paused nodes.
A grant's identity is a hash of its request id, so the client can compute it without a reply. It now keeps an id's last confirmed grant and the 16 latest
with an unknown outcome, and sends a conditional revocation for each until one succeeds. A lease from an earlier one expires after its TTL.
The test store now checks grants, so `TestRevokeEndsALaterGrantWithoutALease` asserts the revocation's success instead of its fields.

**Cost.** Up to 32,768 map entries in a client. A client that deliberately revokes another's lease with an id that it once held must send a `kv.RevokeRequest` with `Do`.

**Still open.** If the same client was granted the id again, the call revokes that later lease, which ends locally first. The calls are then
exactly those of a program that grants again after an expiry and later revokes, so no rule serves both.

**Tests.** `TestRevokeOfAnEndedLeaseNamesItsGrant`, `TestRevokeAfterUnresolvedGrantsEndsOnlyAnOwnLease` and `TestRevokeEndsALaterGrantWithoutALease` in `client`, and `TestRevokeByIDSparesAnotherClientsLaterLease` in `internal/store`.
`TestRevokeByIDSparesTheSameClientsLaterLease` is expected to fail.

The manual states that `Client.Revoke` means the latest grant. For a while the test required that, and the README had no row; both are restored.
