# A paused or queued step kept a source detached

**Found by** a model tester of the operator's tools. The source returned while a `retire` was paused, or while a `run` waited for an earlier site.
The site stayed async, and the loss of its target then stopped it.

**Cause.** `maintainLink` leaves the verification to a step that has one, and reattaches nothing during a retire. It did not ask whether that step could advance.

**Fix.** It ignores a step that waits for a resume or another site.

**Cost.** Such a `run` compares the keys a second time.

**Test.** `core` TestHeldStepKeepsNoSourceDetached.
