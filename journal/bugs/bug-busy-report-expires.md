# The drain ended a keepalive stream while another node was busy

**Found by** `TestDrainEndsNoKeepaliveStreamWhileAnotherServerIsBusy` on a starved machine: 1 of 6 runs under the race detector, with four sites on four cores.

**Causes,** by reading. The failed run did not show which one applied.

1. A bridge relayed only the statuses of the last 300 ms, although a busy node is the one that answers late.
2. A report expired while its node was stalled and could receive no other.
3. The test released the gateway before its calls had reached the node.

**Fix.** A bridge keeps a status for the 2 s of a report, a node counts them in its own checks, and the test waits until the node is busy.
A bridge that alone stalls for over 2 s still lets its report expire, as a dead one must.

**Cost.** Keepalive streams stay up to 1.7 s longer after a busy node has died.

**Test.** `TestLateStatusOfABusyNodeCounts` and `TestBusyReportOutlastsAPauseOfTheServer`.
