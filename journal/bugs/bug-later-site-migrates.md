# A site was migrated after an earlier one had failed

**Found by** a model tester of the operator's tools. `run` failed on the first site and listed the third as not started, which was then promoted.

**Cause.** A site waited only for its predecessor. The second site had joined another command's `run`, so it finished without waiting for the first.

**Fix.** A site waits for every earlier site of its command, and a refusal at submission refuses the later sites at once.

**Cost.** None.

**Test.** `core` TestSiteWaitsForEveryEarlierSite.
