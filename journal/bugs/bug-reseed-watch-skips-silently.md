# A watch that stayed attached through a seed skipped an event

**Found by** a model tester of the core, on real processes. Watches on the standby received revision 3, and a restore of the source gave that number to an uncommitted write.
After `recover --discard` and a seed, the watches of clients that had kept their session continued at revision 4, without that write's event or an error.

**Cause.** The hub carried each cursor into the new store, but checked only the cursor of the attach for uncertainty.

**Fix.** When the store is replaced, a watch gets the cursor and gap end that its client would name in a new attach, and passes the same check.

**Cost.** None.

**Test.** `watch` TestReplacedStoreChecksTheCursorOfAnAttachedWatch.
