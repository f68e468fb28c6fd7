# A follower with a slow inbound link holds requests for over 2 s

[One progress record for each peer](../raft-progress-record.md) has fixed this, and replaced the rules, tests and scripts below with `test/degradedlink`.

**Found by** a model tester of the clients, on real processes.

**Symptom.** One source follower received at most 500 kbit/s, under about 300 writes/s. Library reads and writes on it waited up to 2.9 s, events came up to 3.6 s late,
and a lease with a TTL of 2 s lapsed. At 1 Mbit/s, waits reached 2.4 s and events were 5.6 s late. Without the fault, the longest wait was 175 ms.

**Cause,** from reading the code, not from a trace. The follower still sends heartbeats and answers some requests. The client stays until it reports that it is not serving,
plus 0.7 to 0.9 s, or until the stall timeout of 3 to 6 s. The follower's own delay counts only the retransmissions that it sends, so it tells no client to leave.

**No fix was tried.** It was found too close to the release to test a change of the failure detector under overload.
A shorter stall timeout risks [the collapse in a write burst](bug-write-burst-collapses.md).

**Test.** `TestKnownIssueSlowFollowerDelaysARead` in `client` is expected to fail. It models a node that answers pings and holds a read, not the link itself.
`slow-follower-holds-requests.sh` limits a real link. Its longest put took 2.1, 2.2 and 4.0 s in three runs, and under 0.1 s without the fault.
