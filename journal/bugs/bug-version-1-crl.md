# A CRL of version 1 revoked nothing

**Found by** a model tester with an authority made by `openssl ca`, whose configuration had no `crlnumber`. Servers logged `unsupported crl version`, kept admitting
the revoked client, and did not start again.

**Cause.** `x509.ParseRevocationList` reads only version 2.

**Fix.** `encoding/asn1` reads the issuer and the serial numbers, which both versions have and which are all that is used.

**Test.** `security` TestRevocationListOfVersion1IsAccepted.
