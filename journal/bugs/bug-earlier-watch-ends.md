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

**Still open:** a new watch without `GapEnd`, an older library, and a stock client without that response have only the number. They end explicitly, as before.
Their request is the same as that of a watch from a lost history, which must end.
Letting the library supply the `GapEnd` of its own earlier watch was rejected on paper. One client may serve two consumers of a range, as a gateway does,
of which one has that number from the lost history. Their calls are equal, and that one would skip an event in silence.

## Cost

Two protocol fields, and one response without events that an application of clientv3 has not asked for.

## Test

`TestUncertainCursorNeedsTheGapEndOfThisHistory`, `TestProgressIsNeverUncertain`, `TestWatchAttachesAgainWithTheGapEndOfItsLastEvent`, `TestUncertainEventIsFollowedByAResumePoint`

## Second fix: the standby and the gateways

A model tester of the first fix saw a library watch on the standby end in two runs of four. Twelve pending puts of 1 MiB show that in every run on real processes,
and also ended 19, 8, 5 and 2 of 20 clientv3 watches through a gateway. After this fix no watch ended in four runs.

- The mirror's pages separated the uncertain changes from their jump, so the standby sent their events without the gap's end. A page that ends at such a change now names the gap.
  Only watches use that, because no checkpoint holds it. A single page up to the jump was rejected: it has no bound.
- A gateway opens a new library watch whenever a client's events have no room, and had only the number. It now passes the gap's end from `PollBatch` to `WatchOptions.GapEnd`.
  It may drop a batch that spans the gap, so a node names the gap's end if any event of a batch is uncertain.
- A gateway reports no uncertain progress, and sends the progress response after the gap as a node does.

The cost is one protocol field, one option and one method, and that unrequested response now also through a gateway.
A standby node that loads a checkpoint between such a page and the next knows no gap until then.

`TestStandbyKnowsTheGapEndOfAChangeBeforeTheBump`, `TestEventsCarryTheGapEndBeforeAndAcrossTheBump` and `TestGatewayWatchPassesUncertainEvents` show it. The last has a subtest for the open case, which is expected to fail.
