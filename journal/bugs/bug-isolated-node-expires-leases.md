# Three timeouts added up on an isolated follower

**Found by** a model tester of the client library.

**Symptom.** When a follower was cut off for the second time, puts waited 2.3 s, and 28 renewed leases of 2 s expired.

**Cause.** The follower suspected its leader after a learned 1 s, and stopped serving 400 ms later. Only then did its clients begin
their 700 to 900 ms for an election.

**Fix.** A request that has waited 1 s on a node that is not serving makes the client dial one other node. The longest put became 1.4
s. A first attempt added the failure detector's margin to that second, and gave 1.9 s.

**Cost.** An election of over 1 s costs one dial for each client with a request in it. A lease of 2 s can still lapse locally for
about 200 ms, which ends its locks.

**Test.** `TestOverdueRequestDoesNotWaitForAnElectionAgain` in `client/internal/route`.
