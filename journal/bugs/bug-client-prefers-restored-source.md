# Clients preferred a restored source to the live target

**Found by** a model that reviewed the admitted limits. The retired source started from a backup that predated its migration, and 40 of 40 new clients wrote to it.

**Cause.** Clients compared group epochs, and the restart's jump raised the source's above the target's. The mock announced epoch 1 instead, so the tests passed.

**Fix.** A notice carries the cluster's epoch, and the library ignores a standalone cluster that is behind the other. For older libraries, a standalone restart keeps its group epochs from feature version 3. That alone failed on real processes, because a backup can be at version 2.

**Cost.** Each epoch change sends one more notice to a session. After the whole site is restored to before its migration, running clients wait for `cutover seed`, as the manual already said.

**Test.** `client` TestNewClientNeverUsesAnOutdatedSource, with the corrected mock; `route` TestClusterEpochOutranksGroupEpochsInEitherOrder.
