# A backup's uncommitted entries replaced acknowledged writes

**Found by** a model that reviewed the known issues. In sync mode all processes restarted, the target from a backup with three uncommitted puts. The source held two acknowledged puts at those sequences. It was erased and seeded, and the status said `verified`.

**Cause.** Histories were compared by branch and length. The backup's entries are committed before the restart command, so they extend the old branch, and the target seemed to contain the source.
The source then diverged at the next mirrored change, and a diverged standby is seeded.

**Fix.** From feature version 3:

- A standby checks the digest that a change continues before it applies it, so a fork stays intact.
- Before it resumes or keeps a restarted cluster, the orchestrator has it compare the other copy's digest with its retained changes. A difference shows that its own tail was never committed, and the other cluster takes over.
- The result is replicated state, because the fence or seed that follows drops the retained changes.
- A branch records its base's digest and first uncertain revision. A copy that ends at an uncertain revision is erased only after a matching digest.

A backup of version 2 compares nothing, but a later epoch or feature version on the other copy refutes its tail as well. A site whose clusters are both still at version 2 keeps the old rule.

**Rejected.** A quarantine at every uncertain revision would need an operator after a power loss with one node missing. The tail's digests in the branch would make a status unbounded.

**Cost.** One more log entry and status poll after a restart with a lagging standby. An intact standby is quarantined if it ends inside the uncertain revisions and returns only after the link has broken.
In async mode the refuted tail is quarantined too, although no client saw it.

**Test.** `simulation` TestUncommittedTailOfABackupReplacesNoWrite; `state` TestForkedStandbyRefusesTheMirrorAndStaysIntact and TestSeedErasesUncertainRevisionsOnlyAfterAMatchingDigest.
At feature version 2, `simulation` TestKnownIssueUncommittedTailReplacesWritesAtFeatureVersion2 and `state` TestKnownIssueSeedErasesAcknowledgedWritesAtFeatureVersion2 are expected to fail.
