# A cycle of branch pages hung a v1 node

**Found by** a model that compared the manual with that of v0.3.0. That named the hang as a limit. A later edit dropped the sentence, and neither fixed the bug nor listed it.

**Cause.** bbolt checksums no page. The check at the start showed that used and free pages partition `chunks.db`, but did not read what a branch page refers to. bbolt follows a cycle without end.

**Fix.** The same pass records each child's parent. A child must be a used leaf or branch page with one parent, and its parents must lead to a root. Anything else is corruption, so the node rejoins as empty. `Tx.Check` is no option, because it reads on a goroutine where a fault ends the process.

**Cost.** One map entry for each child, and no further read. It was not timed.

**Test.** `TestBranchPageThatRefersToItselfIsCorruption`. Without the fix the damaged file opens. The hang itself was not run.
