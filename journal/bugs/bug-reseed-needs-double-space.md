# A reseed needed free space beside the copy that it erases

**Found by** a model tester, from reading.

**Cause.** The gate required twice the data free on the standby, although a seed first erases the old copy. A disk that passed for the first seed could block every later one.

**Fix.** The standby's own data counts as free.

**Cost.** None.

**Test.** `core` TestReseedCountsTheSpaceOfTheCopyThatItErases.
