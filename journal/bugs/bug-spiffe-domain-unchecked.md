# Any SPIFFE domain of a shared authority had every role

**Found by** a model's review of the manual, which listed it as a limit.

**Cause.** `ReadIdentity` ignored the host of the URI.

**Fix.** A peer's domain must be one of the process's own certificate. A process without one, such as a server in the middle of a change from `cutover certs` to SPIFFE, needs a line `# spiffe-domain: DOMAIN` in `ca.crt`.
Taking the domain from the root's own URI was rejected: a federated bundle holds the roots of other domains.

**Cost.** A site that mixes both kinds of name, or two domains, must add that line before the upgrade.

**Test.** `TestIdentityOfAnotherSPIFFEDomainIsRefused` in `internal/network/security`. `TestOutsideAuthorityWithAnIntermediateAndACRL` mixes both kinds, and now has the line.
