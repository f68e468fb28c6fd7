# A missing identity directory admitted every revoked key

**Found by** a model tester, who moved a running node's directory away. The node kept its certificates, and accepted a put with a revoked key.

**Cause.** A missing `revoked.pem` counted as a deliberate deletion. So did a copy that ended between two blocks.

**Fix.** A process only adds to its revocations. A file that lacks an earlier certificate, or any CRL of an earlier issuer, sets the reload error. The whole blocks of a damaged file
still apply. See [credential files](../credential-files.md).

**Cost.** Lifting a revocation takes a restart.

**Test.** `TestNoChangeOfTheFilesLiftsARevocation` in `internal/network/security`. It replaces `TestTruncatedRevocationFileKeepsItsKeysRevoked`, whose second half required that a deletion lifts them.
