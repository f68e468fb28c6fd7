# Renaming a site passed its failing gate

**Found by** a model tester of the operator's tools. Lease expiries paused a bake. Under a new site name, `run --retire --replace-plan` retired the source.

**Cause.** The new name's record lacked the pending bakes. The adoption added others, which measured the raised level.

**Fix.** A new name for the same clusters takes over the pending bakes, and its adoption keeps their baselines. There is no cost.

**Test.** `core` TestRepeatedRunKeepsThePendingBaseline.
