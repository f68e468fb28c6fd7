# A repeated `run` skipped a failing bake after the rollback of another group

**Found by** a model tester of the operator's tools. Lease expiries failed the second group's bake, and the operator moved the first group back. The next `run --retire` retired the source while the expiries continued.

**Cause.** [The log held one pending bake](bug-interrupted-group-bake-is-skipped.md), on the assumption that a later one observes the whole site. But the later move takes the raised level as its baseline.

**Fix.** The log holds a pending bake, with its own baseline, for each planned group.

**Cost.** That `run` takes one more `bake_time`.

**Test.** `core` TestMoveOfAnotherGroupKeepsAFailingBake.
