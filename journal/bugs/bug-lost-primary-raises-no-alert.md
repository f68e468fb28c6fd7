# The loss of a site's last copy raised no alert

**Found by** a model tester of the operator's tools. A retired site's target restarted on empty directories. `status` showed `BLOCKED`, but no alert and no remedy.

**Cause.** `unproven` was derived from the clusters that hold a copy, in order to name an override.

**Fix.** It is also raised if the orchestrator knows a keyspace, the primary is empty, and the standby is empty or has no quorum. No gate changes.

**Test.** `core` TestLossOfTheLastCopyRaisesAnAlert.
