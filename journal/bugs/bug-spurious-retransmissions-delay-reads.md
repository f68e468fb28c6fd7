# Reads waited up to 1.9 s after a recovery

**Found by** a trace of the passing runs of `split-ownership.yaml --scale 0.1`, whose longest wait was 1,700 to 1,860 ms.

**Symptom.** The slow requests were reads on a healthy source, sent after the forced rollback. Writes took under 100 ms meanwhile.

**Cause.** The end of the stall releases several replies on each of thousands of connections, and Linux sends tail loss probes before the delayed ACKs arrive.
In one sample the host retransmitted 5.5% of its segments, so all five nodes held reads for 800 ms. A read beyond its client's credit of two waited for that twice.
No packet was lost: the peers reported all 202 of the nodes' retransmissions as duplicates. This may also explain [the earlier outliers](bug-retransmissions-delay-requests.md).

**Fix.** A connection subtracts the duplicates that its peer reports, `tcpi_dsack_dups`, from its retransmissions.

**Cost.** Loss that affects only the packets toward a node no longer holds its reads, because a lost ACK causes a duplicate too. That case was not measured.
`flow-saturated-network.yaml --scale 0.04`, which loses packets in both directions, passed its one run.

**Test.** `TestSpuriousRetransmissionsAreNoLoss` checks the count. No test makes the kernel send such a probe.
