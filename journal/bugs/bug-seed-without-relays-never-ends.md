# `seed` never ended while the relays were unreachable

**Found by** a model tester of the steps, with wrong relay ports in the plan and one put a second.

**Cause.** Each mirrored change restarted the 60 s without progress, although the step could not end without the relays.

**Fix.** A change counts only while the clusters reach each other.

**Test.** `core` TestSeedWithoutAWayBackEndsUnderWrites.
