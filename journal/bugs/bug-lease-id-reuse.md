# An expired lease became valid again when its id was reused

**Found by** a model tester of the client library.

**Symptom.** The lease of a client that was cut off expired, and another client was granted the same id. The first client's renewals
then succeeded, although its keys were gone. With a shorter second TTL, its lock had two holders.

**Cause.** Renewals and revocations named a lease by its id alone.

**Fix.** From feature version 3, a grant with a chosen id stores a hash of its request id, which replies to grants and renewals
carry. The library ends its lease if that or the TTL differs, and its revocation of a lease that it still holds is conditional on
it. A generated id is new, so it needs none. A position was rejected as the identity, because a restore can reuse one. The check is
in the library and not in the renewal, which would have grown every log entry. The former holder's renewal therefore still extends
the later lease, as any client's may.

**Cost.** About 10 bytes for each lease with a chosen id, and in each reply about one.

**Test.** `TestHolderDoesNotAdoptALaterLeaseWithItsID` in `internal/store`.
