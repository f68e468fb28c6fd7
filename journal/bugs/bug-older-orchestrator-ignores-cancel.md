# A cancel by an orchestrator of v0.3.0 left the registration

**Found by** a model tester. `cancel` succeeded after a downgrade of the orchestrator, and the restarted source later waited for it.

**Cause.** That release knows no registration, and the command did not check.

**Fix.** `cancel` fails if the source's leader still shows the registration after 3 s, and names the upgrade.

**Cost.** One poll of the site. Without an answer from the leader, the command trusts the orchestrator.

**Test.** `cli` TestCancelChecksThatTheRegistrationHasEnded.
