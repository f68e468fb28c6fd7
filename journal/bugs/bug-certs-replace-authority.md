# `cutover certs` changed whom an identity trusts

**Found by** a model tester of the operator's tools. Adding a host during a change of authority left the node's `ca.crt` with only one of its two authorities, and the node could not rejoin.
In a tree whose `ca/` was kept offline, the command created a second authority without notice, and an identity that every server refused.

**Cause.** Every signature rewrote `ca.crt`, and a missing authority was always created.

**Fix.** A renewal leaves an existing `ca.crt` alone. A tree that has an identity but no authority is refused, and nothing is written.

**Cost.** None.

**Tests.** `security/certs` TestRenewalKeepsASecondAuthority and TestTreeWithoutItsAuthorityGetsNoNewOne.
