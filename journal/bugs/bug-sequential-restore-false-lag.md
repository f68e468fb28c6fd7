# A false lag after two restores in turn

**Found by** a model tester of the core. With the orchestrator stopped, the standby was restored and started, and then the primary. `status` showed a lag of 0 revisions whose time kept rising.
`promote` was refused, or after a promote the source was not reattached.

**Cause.** The standby's nodes had recorded the primary's sequence before its restore, and `PeerState.RecordAcknowledgement` keeps the highest of a seed.

**Fix.** A confirmation that names another branch resets that position. The matched position stays, because clients may have seen it.
The lag's samples above the new head are dropped too: under constant writes the clusters need never be level, which was the only other reset.

**Test.** `state` TestStandbyDropsThePositionOfALostHistory and `serving` TestLagIgnoresAHeadThatARestoreLost.
