# A replaced lease's holder left a lock key on the later lease (fixed from feature version 3)

**Found by** a model tester of the clients, on real processes.

**Symptom.** A process called `Lock` after its replacement had been granted its lease id, got `ErrLeaseNotFound`, and exited. Its key blocked every contender for as long as the replacement renewed.

**Cause.** A put names its lease by the id alone. `Lock` returned at the lease's end without waiting for the key's deletion, which `Close` then ended.
Until [keys of other users of an id were kept](bug-lock-deletes-foreign-key.md), the replacement's own `Lock` deleted it.

**Failed attempt.** With a chosen id, each acquisition first renewed the lease, whose reply names the grant. That left a race, and a model tester of the change
found two regressions: 4,000 acquisitions at 100 kB/s delayed the periodic renewal until the lease lapsed, and a renewal that arrived 9 s late kept a closed client's lock for 29 s of a TTL of 20 s.

**Fix.** A lock's transaction names its grant in `Request.ExpectedLease`, and the state machine refuses the put on any other. That covers generated ids too.
The field was first a whole `kv.Lease`. A model tester of this fix sent 1.9 MB of keys in it, which no limit counted, and another group's leases lapsed. It now holds only the two ids (`TestDecodedExpectedLeaseHasNoUncountedBytes`).

**Cost.** One field in the protocols and the log, which older nodes ignore.

**Still open.** Before feature version 3 leases have no grant id, so the key is still written.

**Tests.** `TestAcquisitionInFlightUsesNoLaterLease`, `TestHolderDoesNotAdoptALaterLeaseWithItsID` and `TestPutUsesNoLaterLeaseThanTheExpectedOne`, whose step for version 2 is expected to fail.
