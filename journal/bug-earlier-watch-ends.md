# A watch ended after it had received uncertain events (partly fixed)

A model tester of consensus killed all nodes while puts were only in the leader's log. An earlier watch received those puts after the restart.
When it attached again, because its buffer had filled or its node restarted, it ended as compacted.

## Cause

A node refuses an uncertain cursor, because a lost history may have used that number. The number alone does not say which history delivered it.

## Fix

- A batch of events that ends at an uncertain revision names the end of the gap, which identifies the history. The library returns it with each attach, and a node accepts the cursor if it matches.
- A node never reports an uncertain revision as progress.
- A stock client cannot return anything, so clientv3 and any watch with `progress_notify` get a progress response after the gap.

Trusting `WatchRequest.Resume` was rejected: a watch from a lost history sets it too, and would skip events in silence.

**Still open:** a gateway, a new watch from `GetCursor`, an older library and other stock clients have only the number. They end explicitly, as before.

## Cost

Two protocol fields, and one response without events that an application of clientv3 has not asked for.

## Test

`TestUncertainCursorNeedsTheGapEndOfThisHistory`, `TestProgressIsNeverUncertain`, `TestWatchAttachesAgainWithTheGapEndOfItsLastEvent`, `TestUncertainEventIsFollowedByAResumePoint`

A library watch on the standby can also still end, probably because the mirror delivers the uncertain changes before the jump. A model tester of this fix saw that in two runs of four.
