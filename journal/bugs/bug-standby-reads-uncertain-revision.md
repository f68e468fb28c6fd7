# The standby answered a read at an uncertain revision before the jump

**Found by** a model tester of the core's fixes, from reading. Another showed the two related cases on real processes.

**Symptom.** After a restore, the mirror can deliver uncertain changes in an earlier page than their jump. In between, a monotonic read at one of their
revisions returned the restored history's state, not the compacted error. A node that loaded a checkpoint in between also let a watch from the lost history skip an event.
If the standby took over in between, every read and watch accepted those revisions for good.

**Cause.** The [announced gap](bug-standby-watch-skips-silently.md) was only in a node's memory, only watches used it, and any jump dropped it.

**Fix.** Local reads check it, and a checkpoint's header holds it, which replaces the hub's repeated check after a load. From feature version 3 an async standby
also keeps the first uncertain revision in its replicated state, and a takeover passes it to its jump. A sync standby has every released revision, and needs none.

**Cost.** Two fields in a checkpoint. A paged monotonic range on the standby fails as compacted until the jump arrives. A takeover at feature version 2 still drops the announcement,
because an older replica could not agree on it.

**Test.** `state` TestStandbyKnowsTheGapEndOfAChangeBeforeTheBump and TestTakeoverKeepsMirroredRevisionsUncertain.
TestKnownIssueTakeoverExposesAnUncertainRevisionAtFeatureVersion2 is expected to fail.
