# A truncated ca.crt dropped an authority

**Found by** a model tester. During a change of the authority, a copy of `ca.crt` ended inside its second root. The node refused that root's clients, and reported nothing.

**Cause.** `AppendCertsFromPEM` and `tls.X509KeyPair` skip an incomplete block. The same held for an intermediate in `tls.crt`, and for the plan's `tls`, `peer_tls` and `gateway_tls`.

**Fix.** All of these pass through `decodeBlocks`, which counts the starts of blocks, including a start that is itself cut.

**Cost.** A file of authorities with a certificate that Go cannot parse is now refused. A copy that ends exactly between two roots still reads as the removal of the second, which refuses clients and admits nobody.

**Test.** `TestNoProcessStartsWithAPartialFile` in `internal/network/security` tries every length, and `TestPartialAuthorityFileIsRefused` covers the plan's files.
