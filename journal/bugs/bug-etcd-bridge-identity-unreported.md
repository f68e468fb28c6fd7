# No metric reported the identity with which an etcd site dials v2

**Found by** a model tester.

**Symptom.** With an expiring or invalid certificate, a bridge from etcd to v2 exported an infinite expiry and no reload failure. A gateway exported only its `gateway_tls`.

**Cause.** That identity was reloaded without being given to the exporter, which also held only one.

**Fix.** The exporter holds every identity that the process follows, and shows the first to expire and any failure. `preflight` learns of it through the [bridge's reports](../bridge-reports.md).

**Test.** `TestEtcdSiteReportsAnInvalidIdentityBesideAValidOne` in `internal/cli`.
