# An emptied revocation file admitted revoked keys

**Found by** a model tester, who saw a server read `ca.crt` between the truncation and the write of a `cp`. The same read of `revoked.pem` was valid, and revoked nothing:
for a second, or on a full disk until the next copy.

**Fix.** A file that has become empty keeps the previous list, and sets the reload error. Deleting the file still clears the list.

**Limit.** A process that starts with an empty file revokes nothing, since a mounted Secret may hold one on purpose. A copy that ends exactly between two blocks is valid too.

**Test.** `security` TestTruncatedRevocationFileKeepsItsKeysRevoked.
