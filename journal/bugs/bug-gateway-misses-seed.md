# A gateway that had missed a seed delivered no more events

**Found by** a model tester: a gateway was cut off while the source was detached, seeded and reattached. Its watches
then stayed stale without an error.

**Cause.** Its one watch waited for the standby's cursor in the old link. The primary had the same tenure and was in
sync mode again, so `CheckVisibility` never decided.

**Fix.** A later link in the same tenure releases the result. A link is replaced only in async mode, and its standby is
seeded after that. It costs nothing.

**Test.** `TestWatchContinuesOnAGatewayThatHasMissedASeed`.
