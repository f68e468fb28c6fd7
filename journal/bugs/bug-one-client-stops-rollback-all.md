# One client stopped `rollback all`

**Found by.** A model tester of the operator's tools.

**Symptom.** A client that could reach only the target ended `rollback all` at its group. All later groups stayed routed to the target, also
on a repetition.

**Cause.** Each group's task waited for its last client, and that wait's timeout ended the whole operation.

**Fix.** A group that is fenced and still has clients on the target moves its wait behind the other groups' moves, those of unplanned groups
included. The step still ends as interrupted, and names the group. `cancel` then keeps the mirror, which those clients need.

**Cost.** Each such group still delays the next by `pace.fence_timeout`.

**Test.** `TestOneClientDoesNotHoldOtherGroupsOnTheTarget` in `internal/orchestrator/core`.
