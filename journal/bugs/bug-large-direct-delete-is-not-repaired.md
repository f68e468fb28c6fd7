# The reserved keys were not restored after a direct delete of 2,000,000 keys

**Found by** a model tester of the [migration id](../etcd-migration-identity.md) and its witnesses: no gateway served
for 60 s, when the run ended.

**Cause.** The repair looked for the delete with a watch of all keys, and gave up after 3 s without a revision.

**Fix.** It counts the reserved keys at each revision instead, which is also faster for a small delete.

**Test.** `TestRepairNeedsNoWatch`.
