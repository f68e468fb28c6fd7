# Concurrent restores left the nodes with different states

**Found by** a model tester.

**Symptom.** Three `restore` commands started at once. In about 1 of 30 attempts one succeeded, and some nodes never
applied the next acknowledged put.

**Cause.** The id of a restore is the millisecond, and `beginRestore` accepted an equal id again. Each node staged the
header that arrived first, with its own revision bump.

**Fix.** The log accepts an id once. A command whose first step has an unknown outcome tries the next id, and one that
has been replaced stops at once instead of after a minute. We expected to need a feature version, but accepting an equal
id never changed the state, so old logs replay alike.

**Cost.** None.

**Test.** `state` TestOnlyOneOfTwoRestoresWithTheSameIDBegins. The reproduction held in 101 attempts.
