# A client sent one request at a time long after an outage

**Found by** a model tester of the client library.

**Symptom.** A client with leases of 3 s and 1 h was cut off for 7.5 s and abandoned the short one. 30 s later, concurrent puts
still timed out.

**Cause.** A renewal's timeout limits the client until the next renewal is answered or no lease remains. The next was 20 minutes
away.

**Fix.** The stall records the leases whose renewal timed out, and ends with the last of them. A failed renewal is repeated within 2
s of its send, not after a sixth of the TTL, so a long lease that shared the request cannot prolong it either.

**Cost.** None.

**Test.** `TestRequestsYieldToARenewalThatHasTimedOut` in `client`, which now has the second lease.
