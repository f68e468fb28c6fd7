# A restored orchestrator undid a bridge's fence

**Found by** a model tester of the operator's tools. After two migrations, the middle cluster and the orchestrator were restored. Each fence by a bridge was followed by a takeover, until the epoch tied with the real primary's and both served.

**Cause.** A fence did not say why it was sent, and a fenced primary looked like one that only needed a new epoch.

**Fix.** A bridge's fence carries the epoch that it has seen, which blocks the adoption. Below feature version 3, a fence on the decided standalone primary itself proves a later epoch. The first version stored only a retire's epoch, and would have missed a second migration in progress.

**Cost.** If both clusters and the orchestrator are restored to before the migration under running bridges, a bridge may remember the later epoch. The site then waits for an override.

**Test.** `core` TestRestoredLogDoesNotUndoTheFenceOfALaterMigration.
