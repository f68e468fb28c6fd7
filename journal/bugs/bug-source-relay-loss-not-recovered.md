# Half a lost link left the source's clients without service

**Found by** a model tester of the migration.

**Symptom.** In sync mode the source's nodes could not connect to the bridges, which still reached both clusters. The mirror worked, the source could
answer no read and forward no write, and no recovery ran.

**Cause.** With a healthy target, recovery read only the target's contact age and lag.

**Fix.** If a client depends on the source, and no source node hears from any bridge for the usual timeout, the rollback is forced: after 1.1 s on real processes.
The evidence is the [relays' silence](bug-late-status-delays-link-recovery.md) and not the contact age, which load alone can raise.
If the bridges answer pings but no `Confirm`, the timeout is 30 s. An unused source stays attached, because it still confirms every write.

**Cost.** That fault now costs a new seed.

**Tests.** `TestSourceThatCannotCallTheTargetTakesOver`, `TestPartialEvidenceCausesNoRecovery`.
