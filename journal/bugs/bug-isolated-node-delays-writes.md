# A node that is cut off at full load delays writes by over 2 s (open)

**Found in** the runs on [separate machines](../separate-machines.md), last at `393ac36`.

**Symptom.** One node was cut off for 40 s. Every checked run kept the invariants and lost no lease.

| Node | Longest write on each of three sets of machines, s |
|---|---|
| A follower of the target, in sync mode | 1.0, 0.7, 2.5 |
| The source's leader, in the seed | 1.5, 4.1, 1.5 |
| The target's leader, with a promote while it catches up | 3.5, 2.7, 3.3 |

**Cause.** For the source's leader: the four other nodes need 62,000 packets/s each, and the failover adds about 75,000 packets to each. Their network was full at 75,000 to 130,000 packets/s.
The node's return adds its catch-up and its clients.

**Tried.** Fewer packets for each new session, read replies that wait while the host retransmits, and an earlier repetition of a lost SYN took the worst set from 16.5 to 4.1 s.
[The failure detector](../failure-detector.md#four-nodes-near-the-limit-of-their-network) has each step, and the ideas that were not tried.

**Test.** None. It showed with the full load on 36 machines.
