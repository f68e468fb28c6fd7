# A lock's check of its grant kept a dead holder's lease

**Found by** a model that read the library after a [similar regression](bug-stale-lease-leaves-lock-key.md). A model developer showed it on real processes.

**Symptom.** The source restarted during a `Campaign`. The client then closed, and its last request arrived 9 s late.
Its lease, with a TTL of 20 s, ended after 29.4 s. The documented time after such a restart is about 25.6 s.

**Cause.** Before it deletes a key that no random value identifies, the library [checks that the lease is still its own](bug-lock-deletes-foreign-key.md).
Only a renewal's reply named the grant, and that renewal had neither a renewal id nor a send clock, so a late or repeated copy restarted the whole TTL.

**Fix.** The reply to an `InspectLeaseRequest` names the grant too, and the library reads that. The same run ends the lease after 25.1 s.
The library still renews if the read shows no lease or another grant, because that reply ends the `Lease`. It restarts a later lease's TTL, as the next periodic renewal would have.

**Cost.** A second request if the lease has ended. Unlike a renewal, the read waits for admission, as does the read of the key before it.

**Tests.** `TestReplacementOfAnOwnKeyRenewsNoLease` in `client/concurrency`, and `TestHolderDoesNotAdoptALaterLeaseWithItsID` in `internal/store`.

**Superseded.** With [a tag in each key](../lock-key-ownership.md) the library no longer checks the grant.
