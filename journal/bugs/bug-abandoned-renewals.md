# Abandoned renewals stayed queued

**Found by** a model tester of limits and memory. One client sent renewals of 49,000 leases with a timeout of 1 s. The node reached 5 GiB, and other groups' leases lapsed.

**Cause.** The queue of rounds relied on its callers for a bound, but kept and committed a round whose callers had all left.

**Fix.** The last caller to leave frees the round, and it is skipped. Ordinary rounds start before those that one call fills.

**Cost.** A renewal whose caller gave up no longer extends the lease by chance.

**Test.** `store` TestRenewalWaitsForNoAbandonedOrLargerRound.
