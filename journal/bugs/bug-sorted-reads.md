# Sorted reads exhausted a node

**Found by** a model tester of limits and memory. 100 readers of the 10 newest of two million keys, each with a timeout of 1 s, took a node to 5 GiB, and other groups' leases lapsed.

**Cause.** A sort collected the whole range whatever its limit. A read went on after its caller had left, and any number ran at once.

**Fix.** A sort keeps at most about twice its limit. A read checks its context every 256 keys. After 65,536 keys it needs one of a few slots, half as many as processors,
and gives that up after as many again. Holding the slot to the end was rejected: a few reads without a deadline would block all other long ones.

**Cost.** Long reads together get half of the processors.

**Tests.** `mvcc` TestSortWithLimitHoldsFewRecords and TestProgressErrorEndsARead; `store` TestLongReadsTakeTurnsAndEndWithTheirContext.
