# A former holder took over the next acquisition of a shared Lock

**Found by** a model tester of the client library.

**Symptom.** Two goroutines used one `Lock`. Another client deleted the holder's key and the waiter won. The former holder's guarded
transaction then succeeded, and its `Unlock` released the waiter's lock.

**Cause.** `beginHold` replaced an acquisition that had not been released, and the methods of a `Lock` cannot tell their callers apart.

**Fix.** An acquisition begins only after the release of the previous one. A call that starts after the loss waits before it writes a
key, so a forgotten `Unlock` does not block other clients.

**Cost.** A loop that locks again after the loss of its key must call `Unlock` first. A waiter that is already queued keeps its key until then.

**Test.** `TestSharedLockKeepsALostAcquisitionUntilItsRelease` and `TestUnreleasedLostLockWritesNoKey` in `client/concurrency`.
