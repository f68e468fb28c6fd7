# etcdctl misreads healthy endpoints

## Found by

A model tester of the tools, on real processes.

## Symptom

`etcdctl endpoint health` called every endpoint unhealthy, and `endpoint status` panicked on a gateway. `MemberList` lacked the
IDs that the members reported, and a header's term fell when a client reached a gateway.

## Cause

The health check lists the alarms, which was unimplemented. etcdctl divides by the database size, which was 0. A member's ID derived
from its name for itself, and from its URL for the others. A gateway has no term.

## Fix

The alarm list is empty. A gateway reports the nodes' size. The bridges' status polls tell the nodes the members' names. Every header
has one constant term, above any that a client can have seen before an upgrade.

IDs from URLs were rejected, because a follower knows only its leader's name.

## Cost

Each poll of a source node carries the members' names and addresses. A header no longer shows an election.

## Test

`TestEndpointsReportWhatEtcdctlNeeds`.
