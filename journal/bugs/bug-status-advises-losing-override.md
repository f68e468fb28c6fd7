# `status` advised an override against a working primary

**Found by** a model tester.

**Symptom.** With the orchestrator down and the standby restarted, `status` named `recover --primary STANDBY
--without-orchestrator`. Its refusal then said to stop the primary.

**Cause.** The alert offered a takeover by any unproven cluster.

**Fix.** It names that command only if `NewStandaloneTakeover` accepts it. Other advice without an orchestrator says to
start it first, and the advice for a lost later primary names the loss and a restore.

**Cost.** None.

**Test.** `core` TestStatusNamesOnlyAStandaloneOverrideThatIsAccepted.
