# A follower behind a slow link holds its clients' requests (open)

**Found by** a model tester of the clients, in a record under random faults.

**Symptom.** A follower received at most 500 kbit/s, under about 300 writes/s. Sixteen library requests on it waited 2.0 to 2.9 s, and a lease of 2 s lapsed for 0.5 s.
The test's longest put took 2.1, 2.2 and 4.0 s in three runs, and under 0.1 s without the fault.

**Cause,** from reading the code. The follower still sends heartbeats and answers some requests. Its clients stay until 0.7 to 0.9 s after it reports that it is not serving, or until their stall timeout.
It does not ask them to leave, because it counts only the retransmissions that it sends.

**Fix.** None was tried.

**Test.** `slow-follower-holds-requests.sh` is expected to fail.
