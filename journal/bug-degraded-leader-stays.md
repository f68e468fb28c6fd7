# A leader whose entries did not arrive stayed in office (partly fixed)

A model tester of the store let the leader's interface drop packets over 1,400 bytes, or carry only 2 Mbit/s. No put completed for 30 s and every lease lapsed, although four nodes were healthy.

## Cause

Heartbeats are small and have their own connection, and no rule looked at the commit index.

## Fix

A leader steps down if an entry stays uncommitted for 1 s, plus 1 s for each MiB, while a quorum of followers report that they are current and not slow. It then does not campaign for 2 s.
A transfer cannot work, because it needs the entries to arrive. The quorum of such followers excludes slow disks, a shared overload, and a cluster that could not elect another leader.

**Still open:** with the wrong MTU, that node goes on serving as a follower, and its own clients' large puts wait for the client's stall timeout of 3 to 6 s, again each time that they return (5.2 to 5.6 s in three runs).
No fix has been tried. To that node a blocked connection to the leader looks like [a backlog](bug-write-burst-collapses.md), so it needs evidence from its transport. Its clients' renewals [now leave it too](bug-overload-loses-live-lease.md).
`internal/knownissues/testdata/network/degraded-interface-stops-writes.sh` shows the wait.

## Cost

At most one election in 10 s if only the leader's network is saturated.

## Test

`TestLeaderWhoseEntriesDoNotArriveStepsDown`
