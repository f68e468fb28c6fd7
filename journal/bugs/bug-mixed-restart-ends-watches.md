# A restart of a partly upgraded cluster ended every watch

A model tester of consensus restarted four nodes of feature version 2 together with an upgraded one. Acknowledged revisions then read as compacted.

**Cause.** The upgraded node polled after the others had joined. Their reports list no accepted entries, so it proved nothing, and an older leader takes the lowest proof of all nodes.

**Fix.** A node adopts the lowest proof of such peers, as they do among themselves. An upgraded leader already trusted it.

**Cost.** None once every node is upgraded.

**Test.** `TestLatePollTakesTheProofOfPeersOfFeatureVersion2`
