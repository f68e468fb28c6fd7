# The status of a renamed site hid its pause

**Found by** a model tester of the fixes to steps. `pause` with a plan that renames the site succeeded, and `status` with that plan suggested the next move.

**Cause.** Steps found the running site by its primary's endpoints, and `status` only by name.

**Fix.** For a name that the orchestrator does not drive, `status` takes the site whose primary the plan lists.

**Cost.** None.

**Test.** `cli` TestStatusShowsThePauseOfARenamedSite.
