# A leader with a slow interface stays, or is elected again

[One progress record for each peer](../raft-progress-record.md) has fixed this, and replaced the rules, tests and scripts below with `test/degradedlink`.

A model tester of faults under load limited the leader's outgoing traffic to 1 Mbit/s for 15 s, with 45 library clients.
In five runs of five, reads waited 6.3 to 10 s, and puts from 6.7 s to their timeout of 10 s. The README said 2 to 6 s, and only of writes.
Without the fault the longest wait was 0.5 s. `9024aa3` shows it too: 2.9 to 8.7 s for reads, and 2.7 to 10 s for puts.

## Cause

In one run the leader [stepped down](bug-degraded-leader-stays.md), no node was elected during its `campaignBackoffTicks`, and it won again. `minTenureTicks` then kept it for 11 s.
In two runs it never stepped down. Those were not traced.

## Fix

None. A `campaignBackoffTicks` of 10 s instead of 2 s was tried and not kept: with either value, three runs of three had a wait over 2 s or a lapsed lease.
No leader was elected again in those six runs. In three it never stepped down, and the other three failed although another node replaced it. So the detection would have to change first.

## Test

`VARIANT=slow internal/knownissues/testdata/network/degraded-interface-stops-writes.sh` injects the fault, but measures only puts.
