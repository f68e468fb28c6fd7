# Dead connections prolonged an outage of etcd

**Found by** a model tester, with `etcd2/dead-connections-prolong-outage`. After etcd's machines had dropped packets for 30 s, the gateways stayed down for another 23.8 s, and a renewed lease of 15 s expired.

**Cause.** Nothing replaced a connection that got no acknowledgement, so the probes waited for TCP's next retransmission.

**Fix.** The kernel closes a connection to a member after [5 s without an acknowledgement](../etcd-renewals.md#connections-and-streams), also an idle one. Such a partition now ends a snapshot's copy too.

**Test.** `TestUnacknowledgedConnectionsAreReplaced` in `internal/cluster/etcd`, which drops packets with a socket filter.
The script's setup now runs `cutover init`, which a migration has come to need.
