# A repeated `run` passed the failing gate of a half-moved group

**Found by** a model tester of the operator's tools. Lease expiries paused a move at 38%, and the rollback of another group interrupted the run. The next `run` finished the move and its bake while the expiries continued.

**Cause.** The start of a move replaced the pending bake's baseline with the raised level.

**Fix.** A `run` keeps that baseline unless the group is wholly on the source.

**Cost.** To accept the raised level, move the group back or raise the gate.

**Test.** `core` TestRepeatedRunKeepsThePendingBaseline.
