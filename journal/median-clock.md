# Jumps and fresh terms take the median clock

## Problem

A jump goes to the later of the clock and a fixed distance from the current revision. After one proposer's clock was a year ahead, every later jump was that
fixed distance, so two restores of one backup reached the same revision. Fresh terms had the same flaw, and two histories could share one.

## Options

| Option | Result |
|---|---|
| The clocks in the restart's poll | Control commands jump too, long after any poll. Clocks that were wrong at boot would stay in use. |
| Ask the peers before each jump | A takeover would wait for a round trip, or for a silent member. |
| A table from every handshake, and from a keepalive every 0.9 s | Chosen. Polls are handshakes, so a restart has every member's clock. |

A sample advances with the receiver's monotonic clock. It is behind by one network delay, which is far less than the time between two histories' jumps.
Of an even number the later middle clock counts: an early jump reuses revisions at the first restore, and a late one only at the second.

The orchestrator's minimum revision takes its replicas' median in the same way. With one replica, that is its own clock.

## Test

`TestOneWrongClockMovesNoRestart` has the leader a year ahead or behind, and then restarts twice from one backup with correct clocks. With the leader's own clock, both cases fail at the first restart.
