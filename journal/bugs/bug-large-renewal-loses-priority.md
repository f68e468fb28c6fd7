# A renewal of over 32 KiB waited behind uploads

**Found by** a model tester, on real processes.

**Symptom.** Through a gateway, a client with 2,000 leases put 40 values of 1 MB on an uplink of 10 Mbit/s. All leases expired.

**Cause.** The scheduler put a fragmented priority message at the end of the transfers, of which only eight run, and only while the upload window is open.

**Fix.** One of the eight is reserved for priority messages, which go first and outside the window. That covers replies, relayed and forwarded renewals and a large topology too. Older receivers still see at most eight.
A client also drops the queued requests of a session that has ended, which it had sent beside their repetition. The longest renewal took 155 ms.

**Rejected.** Smaller renewal batches would fix one of four senders. The consensus proposal queue is first in, first out too, but admission bounds the writes in it, and it is unchanged.

**Cost.** Seven large messages interleave instead of eight.

**Test.** `TestLargePriorityMessagePassesOpenTransfersAndAFullWindow`.
