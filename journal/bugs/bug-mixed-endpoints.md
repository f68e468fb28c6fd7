# Endpoints of two sites passed as one cluster

**Found by** a model tester of the operator's tools. With two source endpoints swapped between sites, `preflight` passed and `seed` attached the other site.

**Cause.** Nodes were compared with the plan by name and version, and not with each other.

**Fix.** Two instances among a cluster's endpoints fail the identity check, and block the adoption, so no command reaches either.

**Cost.** None.

**Test.** `core` TestEndpointsOfTwoClustersAreRefused.
