# Packet loss on one node delays writes by over 2 s (open)

**Found in** the runs on [separate machines](../separate-machines.md), where a saturated network caused the loss. The journal records no run that injected random loss on one node.

**Symptom.** In the long stalls one source node retransmitted up to 8,000 segments a second, and the others almost none. In a [later run](../failure-detector.md#four-nodes-near-the-limit-of-their-network), with the leader cut off,
one node lost 4% of its packets for a second and sent away half its clients, which saturated the other three.

**Cause.** Each connection has one segment in flight, so TCP has no window to shrink, and the retransmissions of 10,000 connections add to the load.

**Tried.** Only the slowest node sheds clients, in proportion to its delay, and read replies wait while the host retransmits. Longer client timeouts were reverted: the clients stayed on the node that could not recover.

**Not tried.** Stopping seeds, catch-up and rebalancing during loss.

**Since then.** A node whose links lose a tenth of their segments [stops serving](../raft-progress-record.md), unless they carry 1 MiB/s.

**Test.** `test/degradedlink` injects 5% and 20% loss under a light load. None has the full load.
