# A connection outlived its certificate and its authority

**Found by** a model's review of the manual, which listed it as a limit.

**Cause.** An established connection was compared only with the revocation list.

**Fix.** Each read and write checks a deadline, and the chain is verified again after any change of the files. Both ends do so. See [credential files](../credential-files.md#expiry).

**Cost.** A reading of the clock for each read and write. Each connection is reopened once in the life of its peer's certificate, and when its authority is removed. A stock client is [drained first](bug-renewed-client-loses-write.md), except at the removal of its authority.
A site whose certificates have expired stops at once, and not at its next reconnection.

**Test.** `TestConnectionEndsWithItsAuthorityOrCertificate` and `TestDeadlinesAreSpreadBeforeTheExpiry` in `internal/network/security`.
