# A lock key without an owner blocked every contender

**Found by** a model tester of the client library.

**Symptom.** A client was cut off just as its `Lock` committed. Other clients' replies displaced the recorded one, so the retry got
an unknown outcome. The key stayed for as long as its lease was renewed.

**Cause.** The undo needed the revision in the reply. It could not delete the key unconditionally, since that might belong to
another contender with the same lease.

**Fix.** An acquisition reserves its key within the process. After an unknown outcome, or if the reserved key already exists, it
reads the key, checks that the lease is still valid, deletes that version and starts again. It never adopts the key: after a restore
its create revision may be a token of the lost history. A release with an unknown outcome deletes the key in the same way.

A [later fix](bug-lock-deletes-foreign-key.md) limits this to keys that the same `Lease` may have written.

**Cost.** None without an unknown outcome. With one, the contender goes to the end of the queue.

**Test.** `TestAcquisitionRepeatsAfterADiscardedReply`, `TestCancelledAcquisitionWithADiscardedReplyIsUndone`,
`TestReleaseWithAnUnknownOutcomeIsRepeated` and `TestReleasedKeyThatARestoreRevivesIsReplaced` in `client/concurrency`.
