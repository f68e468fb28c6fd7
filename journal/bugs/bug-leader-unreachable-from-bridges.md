# No seed or move while the bridges missed one leader

**Found by** two model testers, of the migration and of recorded requests.

**Symptom.** The bridges reached four of five source nodes, but not the leader. A seed copied nothing, and a move was refused for its lag.

**Cause and fix.** Four things depended on the leader:

| Dependence | Now |
|---|---|
| A bridge began a seed or a mirror only with both leaders' statuses. | It falls back to the most advanced follower. The clusters check all that it sends, so an older status is harmless. |
| In async mode only the leader logged acknowledgements, which end a seed and the retention of changes. | A follower logs one after three rounds in which the log has not advanced. |
| The gates read the leader's lag. | They read the lower of that and the median. |
| A promote went to the leader, which cannot confirm that the standby is close. | It goes first to a node with recent contact. |

**Failed attempt.** A node without contact answered a promote as unavailable, so that its sender would try another. With the whole link down, that turned a prompt refusal into a timeout.

**Cost.** While the leader's own proposals take over 300 ms, the followers add small log entries, as they always do in sync mode.

**Tests.** `TestBridgeSeedsAndMirrorsThroughFollowers`, `TestFollowerLogsAnAcknowledgementOnlyIfTheLeaderDoesNot`, `TestLagOfALeaderWithoutAcknowledgementsRefusesNoMove`, `TestPromoteAvoidsALeaderWithoutContact`.
