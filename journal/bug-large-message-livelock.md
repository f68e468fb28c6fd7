# A message that took seconds to transfer never arrived

**Found by** a model tester of the client library.

**Symptom.** On 100 Mbit/s and with no fault, a large revision, a burst of 3 MB to 50 watchers and a `Range` of 100 MB never
arrived. The clients kept the link full and reported no error.

**Cause.** Only a whole, decoded message showed that a node was alive, and heartbeats queue behind an update. After 0.9 s the client
moved its watches, and after 3 to 6 s its requests, so the transfer began again on another node.

**Fix.** The connection records when bytes of a message arrive, and the router reads that before every step. Those of any update or
reply count against silence. Only those of a reply, or of a frame that takes over 600 ms, count against a stalled request, so a
stream of events cannot hide a defective node. A first attempt counted whole frames. It passed the three cases, but v1 yields frames
in batches of up to 192 KiB, so the 50 watchers still made 146 dials and received everything twice. Heartbeats past a closed window
were not needed: while it is closed, bytes are in flight. The fix is in the library alone, so it also works against older servers.

**Cost.** One clock reading for each frame and each partial read.

**Test.** `TestMessageThatOutlastsTheTimeoutsArrives` in `client`.
