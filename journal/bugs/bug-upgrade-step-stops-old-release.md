# An upgrade step kept v0.3.0 from starting

**Found by** a model tester, before the release.

**Cause.** The changelog and an error advised writing `# blocks: 0` into an empty `revoked.pem`. v0.3.0 refuses a nonempty file without a PEM block.

**Fix.** Both advise only deleting the file, which every release accepts. The change is to text alone, so it has no test.
