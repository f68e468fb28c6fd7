# An emptied revocation file admitted revoked keys

**Found by** a model tester, who saw a server read `ca.crt` between the truncation and the write of a `cp`. The same read of `revoked.pem` was valid, and revoked nothing:
for a second, or on a full disk until the next copy.

**First fix.** A file that had become empty kept the previous list. A process that started with an empty file revoked nothing, and a copy that ended between two blocks was valid.

**Second fix.** No process starts with an empty file, or with fewer blocks than the first line counts, which `cutover certs` writes. See [credential files](../credential-files.md).

**Limit.** A list that is written by hand without that line, and a missing file, cannot be told from a partial copy at the start.

**Test.** `TestNoProcessStartsWithAPartialFile` and `TestNoChangeOfTheFilesLiftsARevocation` in `internal/network/security`.
