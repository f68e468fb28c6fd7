# Three sequences of steps with a wrong effect (open)

**Found by** a model tester of the steps, on real processes. None loses a write. No fix was tried.

| Sequence | Cause | Difficulty |
|---|---|---|
| `run --replace-plan` inserts a site, which fails. The next one is promoted, and reported as not started. | That site only follows its queued step, which keeps its predecessors. | Reordered sites must not wait for each other. |
| A gate fails during a `pause`. The group moves back only after `resume`. | A paused step does not run its bake. | The bake must watch its gates without ending. |
| A [restored plan](bug-restore-reapplies-async-plan.md) sets `async_reverse_mirror`, and the source restarts. It stays detached. | The plan is the only one known. | Reattaching would make every async site with a restored log sync. |

**Test.** The expected failures of `known_issues_test.go` in `core`.
