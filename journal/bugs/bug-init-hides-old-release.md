# `init` reported a too old etcd as silent

**Found by** a model tester of the [migration id](../etcd-migration-identity.md) and its witnesses: on etcd 3.5.6 it
waited for its timeout, and then named only the deadline.

**Cause.** It ignored the probes' errors.

**Fix.** It prints them, and fails at once if every member is too old. The reproductions of the old releases' bugs
continue without an id after that refusal.

**Test.** `TestInitNamesAnOldRelease`.
