# `run` forgot that its first site was done

**Found by** a model tester of the operator's tools. While the second site baked, 128 steps ended on the first. The third was refused because the first "did not finish".

**Cause.** A waiting site looked up [every earlier site](bug-later-site-migrates.md) in that site's bounded history, until all were done.

**Fix.** It removes each site from its list, by a decision, as soon as that site is done.

**Cost.** One log entry for each pair of sites.

**Test.** `core` TestSiteRemembersThatAnEarlierSiteIsDone.
