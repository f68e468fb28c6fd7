# A seed's number could return

**Found by** the simulation; see [unproven-groups.md](../unproven-groups.md). After all three groups lost state, a late acknowledgement of the lost seed could stall a new one with its number. It did not show on real processes.

**Cause.** Seeds were counted, and every holder of the count can be restored.

**Fix.** A primary that has forgotten a seed has also jumped. So the number of any seed after a jump is the Unix time in milliseconds, if that is higher than the count. A site without a jump still counts from 1.

**Cost.** Such numbers have 13 digits.

**Test.** `simulation` TestSeedNumberDoesNotReturnAfterEveryGroupForgotIt.
