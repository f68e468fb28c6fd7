# Reading a backlog from etcd without stalling it

## Problem

A bridge must replay everything since the snapshot, and a client may watch from any revision. Both used watches on the leader.
With 1,500,000 events behind, [the target never advanced](bugs/bug-seed-backlog-stalls-source.md), and [other clients' writes failed](bugs/bug-old-watch-fails-writes.md).
The benchmark of the catch-up had only 40,000 revisions.

etcd's `syncWatchers` decodes every event from the oldest lagging watch to the head, under the lock that each write needs, and then sends 1,000 revisions to each watch.
A scan takes about 1 s for a million events, and the whole catch-up is quadratic.

## Options

Only the chosen design was built. The others were rejected by arithmetic, or by etcd's source.

| Option | Verdict |
|---|---|
| Do not cancel the watch when its member stalls. | Necessary, but the leader would still stall for each round. |
| Watch a follower. | Writes go on. But 16 watches get 16,000 revisions for each scan, which 8,000 writes/s outrun once a scan takes 2 s. **Chosen** for short backlogs, and for clients' watches, which mostly need one scan. |
| Spool from the seed on. | The spool is lost at a restart, and bridges would get state. |
| Read successive snapshots. | Each copy leaves a backlog of its own duration, so a large database never converges. |
| Read one snapshot, and spool a watch from its revision. | Linear, needs no state, and etcd copies a snapshot without the lock. **Chosen** for a bridge's long backlog. |
| End a slow watch as compacted. | A false answer. |
| Set `fragment` on every watch. | etcd's `sendFragments` computes the size of the fragment again for each event, which is quadratic in 15,000 small events. So it is set only after a response has exceeded gRPC's 2 GiB. |

## Rules

- Up to 4,000 revisions are read from the member that takes the calls. A lower bound could keep a busy cluster's reader on the follower for ever, at 100 ms a round.
- A longer backlog is read from a follower of the same cluster that has at least half of it. A stalled probe does not end that round; a `MemberList`, which needs no lock of the store, decides whether the member runs.
- A bridge takes a snapshot above 64,000 revisions, or above one revision for each 16 KiB of the database, or after a scan of over 1 s.
  A count of revisions alone was my first design, and wrong: the reproduction has only 15,000 revisions, of 100 events each.
- The spool is read until the bridge is idle and fewer than 1,000 revisions remain. The reader's own queue holds 50,000 small revisions, so an earlier switch would cause the next backlog.
- Any failure of that member ends the round with an error, because the bridge checks for a reverted primary only after one.
- If a temporary file fails, the bridge logs that, and uses watches for a minute.
- A gateway's own watch of all keys skips a backlog above 64,000 revisions, as it does a compaction.

The simulation's model has no members or scans, so it covers none of this. Scripted members and real etcd do.

## Measurements

All processes shared three cores, without TLS. Each row is one run, and stolen time was not recorded. The planned 2,000,000 keys at 8,000 writes/s do not fit there.

| Run | Before | After |
|---|---|---|
| 1,500,000 events behind, three members of 3.5.21 | No progress, and 12 to 15 of about 350 puts failed. | Caught up, 0 of 699 failed, and the longest took 0.2 s. |
| A watch from 2,500,000 events ago | No event, and 20 of 43 puts failed. | Its event, and 0 of 541 failed. |
| One member of 3.5.21 with 1,000,000 keys, 600,000 revisions of three puts behind, 2,000 writes/s; both bridges killed halfway | Not run. | Caught up in about 175 s. No write failed meanwhile, and the longest took 0.8 s. The first replay came about 20 s after each start. |

The third run then failed 799 writes in the verification, and a run on 3.4.23 failed more before its seed. That led to [three more calls that stall etcd](bugs/bug-checks-stall-etcd-writes.md).

## Costs

- A bridge needs temporary space for the database, and up to 4 GiB for the spool. The files have no name, so a crash leaves nothing.
- Each restart of a bridge, and each failed call to the standby, repeats the copy. A second bridge starts a copy too, because it sees no progress, and drops it when it is overtaken.
- The standby does not advance during the copy. `seed` therefore waits one more second for each 10 MiB of the database before it reports a stall.
- A follower's own clients wait during its scans.

## What remains

- On a single member, a client's old watch delays writes by its scan, as a direct watch would.
- Before 3.4.36 and 3.5.18 a gateway cannot learn how far a watch of one range has come, so it loads all keys, in one scan for each 16,000 revisions. A direct watch needs one scan.
  A second watch as a marker proves nothing: etcd serves lagging watches in random order, and blocked ones later. Reads cannot see a key that was created and deleted. A snapshot for each client's watch would cost more than the scans. This stays known issue E14.
