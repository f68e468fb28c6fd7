# The verification of 2,000,000 keys on etcd could never finish

**Found by** the [runs at full size](../etcd-at-full-size.md).

**Symptom.** After the catch-up, each `seed` ended with "the clusters could not be inspected: context deadline exceeded", so no promote was possible.

**Cause.** The verification first inspects both clusters. That hashes two members and scans two, which took 60 to 110 s for one cluster under load. It did the clusters in turn, with the 2 minutes of a single scan.

**Fix.** The clusters are inspected concurrently, and an inspection has 20 minutes, also in `preflight`.

**Cost.** An inspection that hangs is reported later. The verification's own scan still has 2 minutes.

**Test.** `TestInspectionOfLargeClustersOutlastsOneScan` in `internal/orchestrator/core` covers the step's timeout, and fails with the old one. Only the runs cover the driver's.
