# The status understated what an override loses

**Found by** a model tester of the operator's tools. With the primary lost and the standby a quarantined fork, `status` said that `recover --primary` loses only writes after the fork's last revision. It lost earlier ones.

**Cause.** The message assumed that the standby is a prefix. A former primary has jumped, so its last revision is above writes that it lacks.

**Fix.** The message names the last revision that the other cluster acknowledged, which the fork's own disks record, and says that the fork's writes return. The lost primary's lineage would be exact, but is not available then.

**Cost.** The named revision can precede the fork.

**Test.** `simulation` TestOverrideOfAForkNamesARevisionThatBothClustersHold.
