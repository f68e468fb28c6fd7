# A wrong MTU toward the leader stops large writes

[One progress record for each peer](../raft-progress-record.md) has fixed this, and replaced the rules, tests and scripts below with `test/degradedlink`.

A model tester of faults under load dropped packets of over 1,400 bytes on their way to the leader for 15 s, with 45 library clients.
In three runs of three the leader stayed, puts of 3,000 bytes reached their timeout of 10 s, and other clients' puts of 10 bytes waited 5.8 to 10 s.
Without the fault the longest wait was 0.5 s.

## Cause

The commands never reach the leader, and the rule against a [degraded leader](bug-degraded-leader-stays.md) needs an entry that stays uncommitted. It applied in only three of the seven runs below.

Since `71aaf29` the four healthy followers also stop serving, and each logs that its own network is at fault. So 26 to 35 of the clients ended on the faulty leader, against 6 to 11 with `9024aa3`.

## Fix

A leader steps down by the same path once it has timed out the data connections of a quorum of followers within 5 s.
A timeout counts only if that follower reported `CanLead` throughout the silence, with no gap of 0.5 s. An open control connection alone would not exclude a pause,
because an idle data connection times out first. A backlog is not silence, and a paused leader counts no ticks.
The followers' warning now names the leader's network too.

The tester's script, with the fault after the leader's first 10 s, and four runs at a time on four cores:

| Build | Leader replaced | Longest wait of a large put in each run, in seconds (timeout 10) |
|---|---|---|
| Before | 3 of 7 | 2.2, 3.7, 10, 10, 10, 10, 10 |
| After | 7 of 7 | 1.6, 2.3, 2.4, 2.4, 2.5, 2.5, 2.5 |

With the original timing, inside those 10 s, the wait fell from the timeout to 6.4 s in one run each.

The new rule applied in none of eleven runs without a wrong MTU: no fault, pauses of the leader, of three or four followers and of all nodes, links of 1 and 20 Mbit/s toward the leader, and two CPU overloads.
In seven of them an older rule changed the leader. The previous build changed it in six of those seven cases.

## Cost

At most one election in 10 s if every node has the wrong MTU.

## Tests

`TestLeaderThatReceivesNoCommandsStepsDown` and `TestInboundBlockNeedsRecentTimeoutsOfAQuorumOfHealthyFollowers`.

## Still open

Some request waited over 2 s in every run. With a single client of large puts, it waited 5.2 to 6.2 s in three runs.
The rule does not apply during `minTenureTicks`, or while large commands come through fewer than a quorum of followers.

`VARIANT=inbound internal/knownissues/testdata/network/degraded-interface-stops-writes.sh` shows a wait of 2.5 s.
