# Flow control limited the read rate over a slow link

**Found by** a model tester, with a scenario of 2,000 light clients (10,000 reads a second) and two busy ones (5,000 in a burst) that move to the standby while the link has a delay of 200 ms each way.

**Symptom.** Reads waited 4 to 10 s on 16 cores. Before flow control they waited 1.1 s.

**Cause.** A standby's read holds its slot and its credit for the round trip to the primary. A group's 1,024 slots then allow at most 2,500 reads a second on a node,
and its window, what it finishes in 200 ms, cannot grow once a read takes longer than that.

**Fix.** For each 200 ms of the shortest recent `Confirm`, up to twice, a node that depends on the other cluster adds its read slots and its group capacity once more, and 400 ms to the window.

The longest wait of a read, on 3 cores of a busy machine, with 0.2 to 1.1% stolen where it was recorded. These runs only chose the design:

| Build | Seconds |
|---|---|
| v0.1.0 | 1.4, 1.3 |
| Before the fix | 8.1 |
| Only the longer window | 6.1, 11.0 |
| And credit that ignores the running reads | 5.8; 9.2 with extra logging |
| And more slots | 1.9, 2.3 |
| The fix: window, slots and capacity | 1.6, 1.2, 1.9 |

**Wrong guess:** that the window was the only limit. It was for the two busy clients alone (5.0 s to 1.0 s). With both on one node beside the light ones, they reached the node's 4,096 slots.

**Cost.** An overload that delays every `Confirm` by 200 ms also raises those limits, so up to three times as many reads are in progress. Turns still share the CPU.

**What remains.** Writes keep their limits: 512 for one of two groups on a node, for each round trip. They lengthen a `Confirm` themselves, so the same rule would feed back.

**Tests.** `TestSlowLinkDoesNotLimitAGroupsReadRate`, `TestSlowLinkDoesNotLowerALightSessionsCredit`.
