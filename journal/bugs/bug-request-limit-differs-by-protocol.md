# A transaction was refused by v1 and executed by v2

**Found by** a model tester of the client library.

**Symptom.** A nested transaction of 74,088 ranges with negative limits and revisions passed `Validate`, but exceeded the 2 MiB of a
v1 message.

**Cause.** `GetSize` counts 16 bytes for the fixed fields of an op. v1 takes up to 11 for each number, and v2 only 2 for -1.

**Fix.** `Validate` also bounds the size with those fields, so every route gives the same answer. `GetSize` is unchanged, because
replicas decide with it. Messages of 8 MiB were rejected: the limits of forwarding, the log and the mirror all follow from the
request's.

**Cost.** v2 now refuses such a transaction too. It needs thousands of nested elements.

**Test.** `TestLargestValidTransactionFitsBothProtocols` in `internal/wire`.
