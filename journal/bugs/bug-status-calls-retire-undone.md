# The status called a finished run undone

**Found by** a model tester of the operator's tools. It did so with the next migration's plan, or with a group added to the file.

**Cause.** The step was judged by the caller's plan.

**Fix.** It is judged by the running plan, and only for the same clusters.

**Cost.** None.

**Test.** `core` TestUndoneWarningIgnoresTheGivenPlan.
