# Replies of writes were built before they had room

**Found by** a model tester.

**Symptom.** 1,000 transactions with a put and a range of 200,000 keys took a node to 8 GiB. On three cores the same run
reached only 1,754 MiB before the fix, and 938 MiB after it.

**Cause.** A log entry held up to 1,024 such writes, and their replies were charged only afterwards.

**Fix.** [Admission by apply time](../apply-backlog.md) bounds the replies of an entry, and an estimated reply of over
2 MiB is reserved before the proposal. A gateway cannot estimate, and still charges a reply when it arrives.

**Cost.** Such a write waits while its connection holds 32 MiB of replies.

**Test.** `store` TestWriteWithALargeReplyStartsOnlyWhenThatHasRoom.
