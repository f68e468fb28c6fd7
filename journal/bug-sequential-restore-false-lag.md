# A false lag after two restores in turn (open)

**Found by** a model tester of the core. With the orchestrator stopped, the standby was restored and started, and then the primary. `status` showed a lag of 0 revisions whose time kept rising.
`promote` was refused, or after a promote the source was not reattached.

**Cause.** The standby's nodes had recorded the primary's sequence before its restore, and `PeerState.RecordAcknowledgement` keeps the highest of a seed.

**Not attempted.** Clearing it when a confirmation names another branch is the candidate. A rolling restart of the standby ended the lag in one run.

**Test.** `state` TestKnownIssueStandbyKeepsThePositionOfALostHistory is an expected failure.
