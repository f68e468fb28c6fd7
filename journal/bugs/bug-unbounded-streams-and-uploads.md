# Watch streams and stalled uploads had no limit of their own

**Found by** a model tester (W15 and W16 of the known issues).

**Symptom.** 480,000 watch streams took 4.9 GiB of one server. A client that stalled inside 1,024 requests left every
other connection 4 reads and 4 other calls at a time.

**Cause.** A stream takes about 10 KiB and is charged 4, of which each connection has 128 KiB outside the pool. A call
held a shared slot while its request arrived.

**Fix.** A server accepts 200,000 streams, and always four of each connection. Charging 10 KiB instead would fill the
pool of requests at the planned load, and still not bound the allowances. A call whose request is not complete in its
first frame uses a second set of slots. Giving the slot back during the upload would let large requests bypass parking.
The run with 480,000 streams was not repeated.

**Cost.** Further streams get `Unavailable`. A stalled uploader still limits the other connections' requests of over
16 KiB to 4 at a time. Twice as many calls can run and be parked.

**Test.** `etcdapi` TestStreamLimitLeavesEachConnectionItsFirstStreams and
TestClientThatStallsInsideRequestsTakesNoSlotsFromOthers.
