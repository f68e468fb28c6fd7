# A change of leader cleared a failing gate

**Found by.** A model tester of the operator's tools.

**Symptom.** A bake was paused because 30 leases expired each second, against a margin of 10. After the orchestrator's leader was killed,
`run` went on and promoted.

**Cause.** The rates before the move were only in the leader's memory. Its successor measured a new baseline, which included the damage. A
leader with too few samples also took its baseline after the move had begun.

**Fix.** The decision that starts a move, or the promote of a `run`, logs the baseline, and waits for one second of samples if it must. Each
start and end of an excess is logged too. A new leader holds a bake, and a move that was paused, until it has measured for a second. Older
replicas drop both fields, which only a leader reads. The first attempt held every move for 2.25 s after an election, which broke the tests
of the pace and of a healthy move across an election.

**Cost.** Up to a second for a bake, or for the start of a move, just after an election. `gates.rollback_after` starts again under each
leader, with the move still paused.

**Test.** `TestFailingRateGateOutlastsTheLeader` and `TestBaselinePrecedesTheMoveOfANewLeader` in `internal/orchestrator/core`.
