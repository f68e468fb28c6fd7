# A gateway with an inherited identity ignored revocations, and hid its expiry

**Found by** a model tester, as two bugs. A client that was revoked in the gateway's own directory kept writing. A truncated or expiring inherited certificate changed no metric.

**Cause.** `--inherited-identity` created a second `Credentials`. The listener used only that one, and the exporter only the first.

**Fix.** `Credentials.Inherit` adds the key pair that listeners show. The gateway's own `ca.crt` decides who may connect, the lists of both directories apply, and the metrics have the earlier expiry and either directory's error.

**Cost.** A root that only the inherited `ca.crt` holds no longer admits clients.

**Test.** `TestInheritedIdentityFollowsBothDirectories` in `internal/network/security`.
