# A monitor's status poll counted as a bridge's report

**Found by** a model tester of [the bridges' reports](../bridge-reports.md). A monitor's certificate made `preflight` pass without a bridge, and put its own text into an alert.

**Cause.** Every role may ask for the status, and the node trusted the request's fields. That was already so for the bridges' idle time, which recoveries read. A gateway could likewise set the last backup's time.

**Fix.** With TLS, the server drops those fields unless the caller is a bridge, and refuses a gateway's report of a backup.
A gateway of etcd cannot tell a bridge from a client without limits, because both may use the plan's certificate. Such a client can already delete every key.

**Tests.** `TestOnlyABridgeReportsInAStatusPoll` and `TestGatewayCannotReportASavedBackup`.

The same tester found that a site with a stopped orchestrator replica was `ok`. That is now a warning during a migration; see `TestLostReplicaIsAWarningDuringAMigration`.
A bridge of an earlier release causes a false warning until it is upgraded, which the manual says.
