# One full disk kept a seed from completing

**Found by** a model tester of the migration. Four of five target nodes held the seed, and it had not completed after 90 s.

**Cause.** The fifth node's copy failed and started again without end. The bridges, and the step's own timeout, took any change in the staged amount for progress.

**Fix.** Only a new maximum is progress.

**Cost.** A node that restarts its copy once a quorum has finished gets a peer's checkpoint instead.

**Test.** `bridge` TestRestartedCopyIsNoProgress; `core` TestSeedWhoseCopiesKeepRestartingEnds.
