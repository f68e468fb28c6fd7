# Gateways offered a replaced standby as nodes of the primary

**Found by** a model tester.

**Symptom.** After the standby was replaced by other machines, gateways with the earlier plan listed its nodes too. The
loss of one real node then made requests wait 3 s.

**Cause.** `mergeTopologies` added every ready node with the listed name and keyspace. Other users of the views, and the
check of the feature version, compared nothing at all.

**Fix.** `Follower.ListViews` omits a node of another keyspace, and one whose name a later epoch or seed gives to
another instance. Requiring the instance of the listed nodes would have dropped a cluster that is restored at new
addresses. A newer cluster of another keyspace no longer stops a gateway or bridge that has seen its own.

**Cost.** None.

**Test.** `cluster` TestFollowerOmitsReplacedAndForeignNodes; `bridge` TestOnlyANewerClusterOfTheSiteStopsTheProcess.
