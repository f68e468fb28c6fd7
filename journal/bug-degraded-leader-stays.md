# A leader whose entries did not arrive stayed in office (partly fixed)

A model tester of the store let the leader's interface drop packets over 1,400 bytes, or carry only 2 Mbit/s. No put completed for 30 s and every lease lapsed, although four nodes were healthy.

## Cause

Heartbeats are small and have their own connection, and no rule looked at the commit index.

## Fix

A leader steps down if an entry stays uncommitted for 1 s, plus 1 s for each MiB, while a quorum of followers report that they are current and not slow. It then does not campaign for 2 s.
A transfer cannot work, because it needs the entries to arrive. The quorum of such followers excludes slow disks, a shared overload, and a cluster that could not elect another leader.

**Still open:** with the wrong MTU, that node goes on serving as a follower, and its own clients' large puts wait 4 to 6 s.

## Cost

At most one election in 10 s if only the leader's network is saturated.

## Test

`TestLeaderWhoseEntriesDoNotArriveStepsDown`
