# A new watch made a client leave a session with a saturated downlink

**Found by** a model tester of the third fix in `bug-one-way-connection-stalls-requests.md`, which caused it. No release has it.

**Symptom.** On a downlink of 50 kB/s whose buffer held seconds of 4 kB events, a client that opened a watch dialed another node.
It received 79 events, against 339 before that fix. None was lost or reordered.

**Cause.** The answers to the attach and to the ping waited behind the events, so the connection seemed to deliver nothing to the node.

**Rejected.** If every event counted as the answer, a client with a busy watch would stay on a one-way connection for good. A longer timeout only needs a larger buffer.

**Fix.** After each 8 KiB of events the node puts the session's age into an update. From the least delayed of those, allowing for a clock drift of 0.1%,
the client estimates when each was sent. One that was sent before the ping, or within 300 ms of it, restarts the ping's timeout. A renewal's ping keeps its timeout.
The same case then had no dial and 289 events.

**Cost.** One new field in `Update`, which older clients skip. With an older node the client still moves. The new watch waits behind the backlog, as it did before.

**Tests.** `TestOnlyEventsThatPrecedeAPingRestartItsTimeout` in `route`, and `TestSessionAgeFollowsEach8KiBOfEvents` in `internal/wire`.
