# A request that took seconds to upload never arrived

**Found by** a model tester of the client library.

**Symptom.** Over 20 Mbit/s, 22 to 26 of 30 concurrent puts of 1 MB timed out after 50 s, with 120 MB sent. Over 1 Mbit/s, one put of
1.4 MB never completed, and the client's 10 s lease lapsed.

**Cause.** Only received bytes counted as progress, so after 3 to 6 s the client started all its requests again on another node.

**Fix.** While requests arrive in fragments, the node sends a Pong with a call's id at most every 100 ms, which the client counts as
a part of a reply. Older libraries ignore it. The client's own writes are no evidence, since buffers can take a whole request at once.
With that alone the 30 puts took 12.6 s and 30.2 MB, and the single put 11.5 s, but the lease still lapsed: renewals queued behind the
upload in the kernel's send buffer. The client therefore also sets `TCP_NOTSENT_LOWAT` to 64 KiB, on Linux.

**Cost.** A clock reading for each fragment, and more wake-ups of the writer during a large upload. It needs upgraded nodes.
Requests of one fragment, up to 32 KiB, are not acknowledged.

**Test.** `TestUploadThatOutlastsTheTimeoutsCompletes` and `TestKernelQueuesLittleAheadOfARenewal` in `client`.
