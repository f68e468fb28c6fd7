# A gateway's status showed a failed link as working

**Found by** `go test ./...` on two cores of a busy machine. `TestUnresponsiveNodeEndsOnlyItsSessions` waited for a status without a problem, and its next session was still refused.

**Cause.** The status had a link's error only after its goroutine had logged the loss and stored it. Until then it described the dead connection as healthy.

**Fix.** The status also reads the connection's own error. The test that failed is unchanged.

**Test.** `TestStatusShowsAFailedLinkBeforeItsLossIsLogged` holds that goroutine in its logger.
