# A node that its peers refuse was counted as ready

**Found by** a model tester of the operator's tools.

**Symptom.** A target node with the older build returned during the seed of a newer source. It never got the data, but passed `/readyz`, and `status` showed 5 of 5 nodes.

**Cause.** Peers checked its version only in the handshake. Once they also closed its open connections, it lost its leader and failed `/readyz`,
but the reports still counted every node that was not recovering.

**Fix.** `status`, `preflight` and the metric leave out, and name, a node whose build is below its cluster's feature version, or that has no leader while the cluster has one.

**Failed attempt.** Adding both cases to the function that decides which nodes may vote also took them from the verification, which then could have no node to scan.

**Cost.** None.

**Test.** `TestNodeOutsideItsClusterIsNotCountedAsReady`.
