# A large forwarded put never returned on a slow link

**Found by** a model tester of the fixes to fencing and failure detection. With two bridges at 10 Mbit/s, a put of 1 MB through the standby had no reply in 30 s.

**Cause.** A `Confirm` waited behind the put's bytes, so the idle bridge won and the put was aborted. Its retry then delayed that bridge.

**Fix.** A bridge acknowledges the fragments of a slow request. A relay that has lost a `Confirm` keeps its calls until no large message has advanced for 500 ms.

**Remaining.** That put now takes 5 to 6 s, in which the bridges receive 11 to 13 MB; with one bridge it takes 2 s and 2 MB. The cause of the extra copies is not established. In both cases the site leaves sync mode.

**Cost.** If a bridge goes silent during a large message, its calls move after about 500 ms instead of 200 ms.

**Test.** `store` TestForwardIsAbortedOnlyAfterItsTransferStops.
