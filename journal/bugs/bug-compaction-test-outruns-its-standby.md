# The test of the smaller cluster's limit outruns its standby

**Symptom.** Under `-race` and load, `TestPrimaryCompactsWithinTheSmallerClustersLimit` once saw a put succeed past the limit of 1 MiB.

**Cause.** The log shows the link breaking at revision 27, with the database near its limit and both the compaction and the standby's acknowledgement at 22. A primary gives up a standby that blocks its compaction, and the test's `MinHistory` is only 1 s. Without the link, the source's own limit of 256 MiB applied. This reading comes from the log and the code; the failure was not reproduced.

**Not fixed** (README, O22). With a wait for the standby's acknowledgement after each put, the test passed 16 of 16 runs with `-race`. That was withdrawn, because it lightens the workload. It is undecided whether the test or `Policy.IsBlockedByStandby` is wrong.
