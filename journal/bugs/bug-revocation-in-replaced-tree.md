# After a change of authority, `certs --revoke` revoked an unused key

**Found by** a model tester, who followed the manual. The command succeeded, and the client kept writing.

**Cause.** No step replaced the plan's tree by the new one, so the command listed the earlier authority's key.

**Fix.** The manual has that step. The command also fails if its tree holds a certificate of another authority, as the operator's own is by then. It still revokes first, because both keys are valid in the middle of a change.

**Cost.** None. An old tree of which no file was replaced cannot be recognized.

**Test.** `TestRevocationFailsInATreeThatAnotherAuthorityHasReplaced` in `internal/cli`.
