# A slow upload of watches kept a move from ending

**Found by** a model tester, on real processes.

**Symptom.** A client with 20,000 watches on an uplink of 2 Mbit/s dialed the target 10 times in 55 s, and never moved.

**Cause.** A server acknowledged only the fragments of requests. The ping waited behind the watches, so the candidate counted as unresponsive, and the next began again.

**Fix.** Fragments of session messages are acknowledged too, by a pong with a nonzero ID. We first assumed that this needs a version check, but clients never compare that ID with their calls, so older ones gain as well.
A queued acknowledgement also no longer replaces the answer to a ping. The move took 5 s, without a dial.

**Test.** `TestMoveWaitsForASlowUploadOfWatches`.
