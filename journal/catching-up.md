# Catching up after an absence

## Problem

On separate machines at the planned load, one follower was cut off for 40 s. When it returned, the longest write was 12.5 s. It lacked
about 280 MB of log, but a node kept only 96 MiB, so it fetched a whole checkpoint from the leader, whose network every write needs.

Reading the code showed a second fault. `Recovering` covers only a restart. A node that returned from a partition saw a leader,
reported itself as serving within 20 ms, and held the requests of the clients that came back until it had caught up.

## Where the log waits

| Option | Verdict |
|---|---|
| A larger fixed tail | Costs the memory always, on every node. |
| Keep segments on disk, and read them back | No memory, and survives a restart. But Raft reads its log synchronously on the loop, so it needs a second sender with its own flow control, and new segments instead of spares double the cost of a sync. Not built. |
| **In memory, only while a member needs it** | Chosen. It costs nothing while all members are current. |

The first draft retained on the leader only. The absent member may be the leader itself, and the leader may change, so heartbeats carry
each member's index and every node applies the same rule. That also replaced the pins of a checkpoint's source, which protected the log only if
the source was the leader and stayed so.

An absent member's log is dropped once it exceeds twice the checkpoint, so a dead node costs memory for a bounded time. The factor is an estimate, not a measurement.
A connected member's log is kept up to the hard limit: with the cost rule alone, a slow transfer of a small checkpoint would be followed by another.

The old trim scanned the whole log on the loop. 2 GiB are 100,000 entries or more, so cumulative sizes are now kept, and searched.

## How fast it is sent

Raft sends a lagging follower 32 MiB at once, and more with each acknowledgement.

| Option | Verdict |
|---|---|
| A smaller window | Its rate depends on the round trip and the follower's disk, and it also limits a healthy follower. |
| A rate limit in the connection's writer | Heartbeats of read rounds would queue behind the entries, and the quorum may need them. |
| A fixed rate | Never catches up above that write rate. |
| Throttle every entry that is already committed | The slowest healthy follower can get a large entry after its commit, and would then be in debt for seconds. |
| **Hold appends of entries committed over 1 s ago; credit is the new entries plus 16 MiB/s** | Chosen. The duration is the backlog divided by 16 MiB/s at any load. |

Counting current members cannot tell whether the quorum needs the lagging one, because a member with a stalled disk looks current. No commit for 150 ms can.

The throttle by itself, in `BenchmarkCatchUp`: five nodes in one process on 5 shared cores, 7 MB/s of log, 20 s of absence, alternated.

| | Catch-up, s | Leader's peak output in 100 ms, MB/s | Write p99 meanwhile, ms |
|---|---|---|---|
| Without | 0.8, 0.8, 0.9 | 299, 431, 367 | 42, 82, 49 |
| With | 7.5, 7.5, 7.3 | 103, 94, 103 | 11, 11, 19 |

By arithmetic the steady output is 45 MB/s, and the remaining peak is the last second of the backlog, which is not throttled.

## Who is lagging

The obvious test is an applied index that is far behind the commit index. An overload or one long command makes that true on all followers at once, and would
send every client to the leader. So only a short *log* starts the state, which by definition is true of a minority, and the applied index ends it.
The leader supplies the threshold, because the returning node must know with the first heartbeat.

**Wrong guess:** that the first heartbeat is a new one. The old connection can still deliver heartbeats from the start of the partition, and the node then served for a moment: in 17 of 24
concurrent runs of the test, which had passed alone. A node that had no leader for a second now starts a new generation, and is lagging until the leader echoes it: 0 of 24.

## The source of a checkpoint

Any follower's checkpoint is committed, so at first any seemed usable. One that missed a restore of its cluster holds a lost history, and the receiver would
acknowledge that to the leader. A follower therefore passes a read barrier before it serves. The leader must not: its barrier may need the receiver's acknowledgement.

## Result

Real processes on a shared machine, 250 writes/s with 32 KiB values (about 6.5 MB/s of log), 280 MiB of data at the start, and one follower cut off for 40 s.

| | Checkpoint fetched, s | Longest write outside the fault's window, ms | Longest watch staleness there, ms | Longest wait inside it, ms |
|---|---|---|---|---|
| Before | 12.3, 16.6, 12.3 | 1,223, 1,224, 841 | 4,012, 10,113, 8,912 | 809, 1,227, 1,225 |
| After | none | 33, 55, 147 | 17, 32, 77 | 820, 962, 805 |

The first pair ran in turn. The other two ran side by side on 5 cores each, and shared the disk. Stolen CPU was at most 0.7%, and the load average 26 to 72 on 32 cores.
Every run kept the invariants. The network was loopback, so these runs do not show the cost of packets.

Retention, throttle and the lagging state were not run separately on real processes. Without the last, `TestReturningNodeServesOnlyOnceItHasCaughtUp`
finds the node serving at revision 1 of 25.

## Left

- A source follower's outage during the seed is unexplained on a starved machine. `matrix-003` and `matrix-005` at scale 0.05, together on 6 busy cores, missed the 2 s limit there (waits of 3.0 and 4.8 s)
  and kept the invariants. On 10 cores both passed. On 3 cores `matrix-005` passed before and after this work, with 0.7 and 1.2 s in that fault. A regression is neither shown nor excluded.
- A stock etcd client that is connected to a lagging node waits for it, and the throttle lengthens that wait.
- A checkpoint transfer is paced only by the receiver's disk, and its source also serves clients.
- 16 MiB/s is a constant, not measured headroom.
