# A reverted primary was served if the last lost revision was a delete

**Found by** a model tester of the [migration id](../etcd-migration-identity.md) and its witnesses: expiries took the
reverted source past the cursor, and the last replay was an unlock. Gateways returned a value from 20 writes earlier.

**Cause.** An absent key counted as agreement with a delete, although the reverted history had never had that key.

**Fix.** The key must also exist one revision earlier, which costs one read. A revision with puts is sampled by a put.

**Test.** `TestRevertIsFoundAfterALostDelete`.
