# A dead client machine delayed other clients' reads

**Found by** a model tester of recorded histories.

**Symptom.** A machine with 2,000 clients lost power, and a follower was paused 3 s later. Reads waited 2.5 s.

**Cause.** Nodes took all of their host's retransmissions for congestion. They held reads for 800 ms, and lengthened their clients'
timeouts.

**Fix.** A connection reports its segments when it next receives data, so those to a dead host are never reported. The host's loss
rate counts up to four times the reported one. It was not replaced, because it has more samples. The longest read became 0.6 s.

**Cost.** One `getsockopt` after a read, at most every 100 ms for a connection; its effect on throughput was not measured. Congestion
is recognized only once a retransmission has succeeded, about 200 ms later.

**Test.** `TestRetransmissionsToAFailedHostAreNoCongestion` in `internal/admission`; `TestSegmentsCountOnceThePeerHasResponded` in
`internal/network/socket`.

**What remains.** A link that goes silent in sync mode usually costs 1.2 s, but 1.5 to 1.8 s in 4 of 24 cuts on three cores. With
the whole site on one core, one read in four cuts took 2.1 s. I guessed that one spurious retransmission among few segments had
confirmed a congestion, so the reported rate now counts at least 1,000 segments. The outliers stayed, and their cause is unknown.
