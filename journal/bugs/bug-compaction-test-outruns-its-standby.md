# A primary gives up a standby that has only just fallen behind

**Symptom.** Under `-race` and load, `TestPrimaryCompactsWithinTheSmallerClustersLimit` saw a put succeed past the limit of 1 MiB. The link had broken, so the source's own limit of 256 MiB applied.

**Cause.** `Policy.IsBlockedByStandby` gets a sample each second, and counted a stall from the last sample at which the standby was *current*. Writes just before the next sample then looked like a stall of a whole second, which is the test's `MinHistory`. With the default of 30 s, the link broke up to 1 s early.

**Fix.** A stall counts from the first sample at which the standby is behind. The test is unchanged. The first guess was that it outruns its standby, and a wait after each put was withdrawn because it lightens the workload.

**Evidence.** `TestTimeInWhichTheStandbyWasCurrentIsNoStall` fails without the fix. Side by side on 10 busy cores under `-race`, the old code failed 1 of 21 runs and the new one 0 of 21, which is too few to show more. A standby that really stalls across two samples still loses its link, as documented.
