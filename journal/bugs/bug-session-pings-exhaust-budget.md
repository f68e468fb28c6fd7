# Pings with a session id used up a gateway's memory budget

**Found by** a model tester. After 3,000,000 such frames on one connection, other clients' large puts waited.

**Cause.** Every frame with a session id is charged to the client's account on arrival. A ping or a marker is answered before the code that releases the charge.

**Fix.** Both belong to the connection, so one with a session id is malformed and ends it. No release ever sent one.

**Cost.** None.

**Test.** `TestPingOrMarkerOfASessionEndsItsClient` in `internal/gateway/proxy`.
