# An upgrade after a forced rollback erased the source

**Found by** a model tester of the operator's tools. Under v0.1.0 a rollback was forced and the source acknowledged five writes. The site was upgraded before the next seed. The target took over, and those writes were erased.

**Cause.** v0.1.0 begins no branch at a forced rollback, so the target's unreleased tail looked like a longer history of the same branch.

**Fix.** Each epoch begins with a change, so a cluster at an earlier epoch never holds all changes of one at a later epoch.

**Cost.** Nothing records that such a rollback was lossless, so the target's tail can be quarantined, and needs `recover --discard`.

**Test.** `core` TestLongerCopyOfAnEarlierEpochIsNotAhead.
