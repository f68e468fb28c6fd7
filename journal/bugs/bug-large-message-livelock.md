# A message that took seconds to transfer never arrived

**Found by** a model tester of the client library.

**Symptom.** On 100 Mbit/s and with no fault, a large revision, a burst of 3 MB to 50 watchers and a `Range` of 100 MB never
arrived. The clients kept the link full and reported no error.

**Cause.** Only a whole, decoded message showed that a node was alive, and heartbeats queue behind an update. After 0.9 s the client
moved its watches, and after 3 to 6 s its requests, so the transfer began again on another node.

**Fix.** The connection records when bytes of a message arrive, and the router reads that before every step. Those of any update or
reply count against silence. Only those of a reply, or of a frame that takes over 600 ms, count against a stalled request, so a
stream of events cannot hide a defective node. The timeouts also grow by twice the time for which an incomplete message has been
arriving, which is milliseconds on a free link. A node keeps sending heartbeats while it encodes a large update. Heartbeats past a
closed window were not needed: while it is closed, bytes are in flight.

**Earlier attempts.** Counting whole frames passed the three cases, but v1 yields frames in batches of up to 192 KiB, so the 50
watchers received everything twice. Counting bytes cut that to 1.15 times. With 300 watchers and 1 MB, retransmission timeouts still
silenced the connections, and 286 had not caught up after 60 s; with the growing timeout all had after 32 to 35 s. Without
heartbeats during its encoding, a revision of 300 MB was sent three times.

**Cost.** One clock reading for each frame and each partial read. A node that fails during a slow transfer is left later, within the
existing 10.9 s.

**Test.** `TestMessageThatOutlastsTheTimeoutsArrives` in `client`, and `TestOnlyASlowTransferProlongsTheIdleTimeout` in
`client/internal/route`.
