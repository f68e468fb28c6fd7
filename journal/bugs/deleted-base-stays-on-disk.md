# Deleted keys stayed in the checkpoint's base

**Found by** a model tester: after a delete and compactions, 99 MiB of chunks held a database of 189 bytes.

**Cause.** `needsRebase` took the next base to be at least as large as the current one.

**Fix.** It bounds the next base by the bytes in memory less the later history. Simply using the size of the current keys, as first proposed, would write the same base again and again: a compaction at the delete's revision keeps the keys of the revision before it.

**Cost.** None. Up to 32 MiB of garbage still stays unless the disk is short, which is the 25 MiB that the script now ends with.

**Test.** `TestBaseIsRewrittenOnceItsDeletedKeysAreTrimmed`.
