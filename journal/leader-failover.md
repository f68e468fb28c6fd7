# Failover without the election timeout

## Problem

A killed leader cost about 380 ms, although its followers saw their connections close within a millisecond. Raft's `ForgetLeader` lets a follower grant
pre-votes at once. It starts no campaign, and it removes the random timeouts that keep candidates apart.

## What counts as evidence

A closed connection does not. After a pause of the machine, every keepalive deadline has expired and running nodes close all their connections: acting on that would turn
a stall into an election. A follower acts when both of the leader's connections have ended *and* a new one has failed by something other than a timeout. That costs
the 5 ms before the first redial. The condition is checked in every step, not once, because a message that was already queued makes Raft remember the leader again.

## Who campaigns

| Option | Verdict |
|---|---|
| A fixed successor | It may be down, or lack the last entry. |
| Slots by rank | Safe only if a slot outlasts the round trip and the skew of detection. In a simulation of 2,000 failovers, with one-way delays up to 11 ms and a skew up to 60 ms, slots of 30 ms left 57 without a leader in the next term. |
| **Slots, and each node supports one candidate at a time** | None of 20,000. Two quorums of pre-votes would need a common member. A candidate yields to a longer log or an earlier rank. |

The rules only drop pre-votes and their answers, which the network may do too, so safety does not depend on them.

## What went wrong

The median fell to 10 ms at once, but about one failover in 20 took 0.4 to 1 s. It was no split vote. The first member campaigns in each of its first 20 ticks while it knows no leader, to speed
up a new cluster. Just restarted, it voted for the successor, campaigned in the next tick before the first heartbeat, and deposed it. That rule now ends when the node has known a leader.

## Result

| | Before | After |
|---|---|---|
| Five nodes in one process, from the stop to the next applied write: median; worst | 337; 462 ms (30 runs, earlier) | 9; 26 ms (450 runs) |
| Real processes at scale 0.02, two kills, one run each: longest write | 351 ms | 90 ms |

A silent leader still costs the timeout.
