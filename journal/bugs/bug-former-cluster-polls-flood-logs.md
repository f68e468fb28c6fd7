# Polls of a former cluster filled the logs of the next one

**Found by** a model tester of the orchestrator's changes. With TLS, the next target used the retired source's addresses.
Each of its nodes logged a refused connection every second, for good.

**Cause.** The leader dialed those addresses for the [former cluster](bug-retired-source-leaves-the-plan.md), and rejected the certificate that it got.

**Fix.** It does not dial an address at which a planned cluster of another name has answered within 500 ms. Skipping every planned address was rejected,
because a source that is restored there must still be fenced.

**Cost.** None. The warnings remain between the new cluster's start and the first step with its plan.

**Test.** `core` TestOnlyAFreshAnswerOfAnotherClusterSuspendsPolls covers the rule. The dialer was checked on real processes with TLS.
