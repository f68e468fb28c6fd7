# A replaced lease's holder left a lock key on the later lease (partly fixed)

**Found by** a model tester of the clients, on real processes.

**Symptom.** A process called `Lock` after its replacement had been granted its lease id, got `ErrLeaseNotFound`, and exited. Its key blocked every contender for as long as the replacement renewed.

**Cause.** A put names its lease by the id alone. `Lock` returned at the lease's end without waiting for the key's deletion, which `Close` then ended.
Until [keys of other users of an id were kept](bug-lock-deletes-foreign-key.md), the replacement's own `Lock` deleted it.

**Fix.** With a chosen id, an acquisition first renews the lease, whose reply names the grant. One that fails at the lease's end waits up to 2 s for the deletion.

**Cost.** One renewal for each such acquisition. A generated id is not checked.

**Still open.** If the lease is replaced between that renewal and the put, or its id was generated, the key is still written. It stays if the process then crashes or omits `Unlock`.
A put that is conditional on the grant would close that. It needs a new field in the protocol and the log, and was not built.

**Tests.** `TestReplacedLeaseWritesNoKey` and `TestWaiterDeletesItsKeyFromALaterLeaseBeforeItFails`. `TestAcquisitionInFlightUsesNoLaterLease` is expected to fail.
