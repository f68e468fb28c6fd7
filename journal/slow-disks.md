# A slow disk on one node

## Problem

A leader resigned when one log write took 1 s. With writes of 700 to 950 ms it stayed, and commands waited for seconds.

I first assumed that commit waited for the leader's own write. It did not: with asynchronous storage writes, Raft commits on any
quorum. **Apply** waited. The library hands out a committed entry only once the local disk has reported it stable, and a command is
answered when it is applied. So a follower's slow disk delayed its own clients just as much, and no handover could have helped them.

## Options

| option | verdict |
|---|---|
| Lower the 1 s threshold | Moves the bad range, and helps no follower. Not built. |
| Hand over when followers are faster | Helps only clients of other nodes, which were not waiting. Kept for stalls, below. |
| Report entries stable to Raft as soon as they are in memory, and hold back only votes and acknowledgements | Chosen. A committed entry is on a quorum of disks, whichever they are. |

Five nodes in one process, about 720 commands a second through one node whose log writes are delayed; three runs of 4 s for each
build, the two side by side on a busy 32-core VM. Stolen time was not recorded.

| delay | node | before: median, longest | after: median, longest |
|---|---|---|---|
| none | leader | 3.5 to 3.6 ms, 51 ms | 3.5 to 3.6 ms, 46 ms |
| none | follower | 3.8 to 4.0 ms, 45 ms | 3.8 to 4.1 ms, 42 ms |
| 700 ms | leader | 1,072 to 1,075 ms, 1,408 ms | 3.5 to 3.6 ms, 49 ms |
| 700 ms | follower | 1,072 to 1,077 ms, 1,412 ms | 3.8 to 4.0 ms, 32 ms |
| 950 ms | leader | 1,452 to 1,459 ms, 1,916 ms | 3.6 to 3.7 ms, 41 ms |
| 950 ms | follower | 1,457 to 1,459 ms, 1,911 ms | 4.0 to 4.1 ms, 59 ms |

## What followed from it

- **A checkpoint can be ahead of the log on disk.** Startup already handled that for an interrupted snapshot, by resetting the log in `Open`.
  It became common, and on a full disk `Open` then blocked before the node could answer a poll. The reset moved to the join.
- **While a snapshot is unsaved, entries must not be reported stable.** The library would take the snapshot for the end of its log.
- **Nothing bounded a leader's write queue any more,** since its limit was released by apply. The appender now has its own.
- **A probed follower still waited.** After a restart anywhere, the leader probes each follower, and sends nothing newer until it answers.
  The answer queued behind the slow write. I found this because a test of the stall detector never fired. The follower now acknowledges its
  commit index at once, in that case only. Doing so for every append would have removed the disk from the flow control of a catch-up.

## When to hand over

The old rule was "my write took 1 s and a follower is ahead". With 1.5 s on every disk, writes end out of phase, so it fired. The new rule
notes the last index when a write becomes 1 s old, and fires if a later entry commits before that write ends. A quorum has then begun a write
at least 1 s later and finished earlier, which equal disks cannot do.

## Elections

A vote is a log write. With 700 ms on every disk, each vote arrived after the 300 to 600 ms timeout, and no leader was elected in 30 s.
Sending write durations in envelopes would not do, because followers do not hear each other. The timeout now doubles with each election instead; a leader
is elected within about 3 s. Two wrong versions: counting the difference of terms, which a restart's jump to a clock term makes huge; and resetting the
count at a leader, although a restart needs a second election directly after the first. It resets at a commit.

## Left

A follower whose disk never returns stops applying after 4,096 messages. Library clients have left by then; a stock etcd client waits.
