# A reply near 512 MiB could wait for ever

**Found by** a model, by reading.

**Symptom.** It waited for as long as other clients held a quarter of the pool. It was reproduced only in the test.

**Cause.** The smallest reservation goes first.

**Fix.** Once others have taken a quarter of the pool, the oldest waiter is overdue. Later reservations must leave it
room, so it starts when the earlier ones have been released or evicted. Stopping all others would be simpler, but they
would wait up to 32 s for the slowest holder.

**Cost.** Meanwhile the others share 192 MiB.

**Test.** `budget` TestLargeReservationIsGrantedWhileSmallerOnesContinue and
TestOverdueReservationLeavesOthersWhatItDoesNotNeed.
