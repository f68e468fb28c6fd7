# A message that took seconds to transfer never arrived

**Found by** a model tester of the client library.

**Symptom.** On 100 Mbit/s and with no fault, a large revision, a burst of 3 MB to 50 watchers and a `Range` of 100 MB never
arrived. The clients kept the link full and reported no error.

**Cause.** Only a whole, decoded message showed that a node was alive, and heartbeats queue behind an update. After 0.9 s the client
moved its watches, and after 3 to 6 s its requests, so the transfer began again on another node.

**Fix.** The connection records when each frame arrives, and the router reads that before every step. Any frame of an update or
reply counts against silence. Only a fragment of a reply counts against a stalled request, so a stream of events cannot hide a
defective node. Heartbeats past a closed window were not needed: while it is closed, frames are in flight. The fix is in the library
alone, so it also works against older servers.

**Cost.** One clock reading for each frame. A link that takes over 0.9 s for 32 KiB still counts as silent.

**Test.** `TestMessageThatOutlastsTheTimeoutsArrives` in `client`.
