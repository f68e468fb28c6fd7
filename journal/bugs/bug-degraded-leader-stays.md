# A leader whose entries did not arrive stayed in office

[One progress record for each peer](../raft-progress-record.md) has fixed this, and replaced the rules, tests and scripts below with `test/degradedlink`.

A model tester of the store let the leader's interface drop packets over 1,400 bytes, or carry only 2 Mbit/s. No put completed for 30 s and every lease lapsed, although four nodes were healthy.

## Cause

Heartbeats are small and have their own connection, and no rule looked at the commit index.

## Fix

A leader steps down if an entry stays uncommitted for 1 s, plus 1 s for each MiB, while a quorum of followers report that they are current and not slow. It then does not campaign for 2 s.
A transfer cannot work, because it needs the entries to arrive. The quorum of such followers excludes slow disks, a shared overload, and a cluster that could not elect another leader.

## Cost

At most one election in 10 s if only the leader's network is saturated.

## Test

`TestLeaderWhoseEntriesDoNotArriveStepsDown`

## Second fix: a follower with the wrong MTU

Such a node went on serving, also after it had stepped down. Its clients' large puts waited for their stall timeout of 3 to 6 s, again each time that they returned.

To that node a blocked connection looks like [a backlog](bug-write-burst-collapses.md), but the leader closes only a blocked one, after 1 s of silence.
A follower now stops serving for 1.5 s once its data connection to the leader has been replaced while its control connection has not.
A connection that it timed out itself does not count, because a degraded leader causes that on every follower.

Longest wait of a put in each run, in seconds:

| Interface | Before | After |
|---|---|---|
| A follower's drops outgoing packets over 1,400 bytes | 3.1 | 1.0 in five runs |
| The leader's does | 5.4, 5.5 | 1.3, 2.3, 2.3 |
| The leader's carries 2 Mbit/s | 4.8 | 4.9, 5.9 |

**Cost.** A reset of only that connection also makes the follower's clients move.

**Tests.** `TestFollowerWhoseCommandsDoNotArriveReportsAStall` and `TestForwardStallNeedsTheLeaderToCloseOnlyTheDataConnection`.

## Still open

The first wait after the leader's interface degrades, which the script used to leave out. It was not traced.
A slow leader can also [stay or be elected again](bug-slow-leader-is-reelected.md). Loss of incoming packets is [a separate bug](bug-leader-inbound-mtu-stops-writes.md).
`internal/knownissues/testdata/network/degraded-interface-stops-writes.sh` shows the wait.
