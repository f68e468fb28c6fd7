# An ending session could send an update after a dropped one

**Found by** a model tester, who read the code of relayed sessions. A test of the package reproduces it. It has not been seen on real processes.

**Cause.** A node holds a relayed update over 32 KiB until the gateway grants it, and `hasOfferedUpdate` stops the later ones.
If the session was ending, as in an eviction, `offerMessage` dropped the update and did not set that flag. Until a worker had closed the session,
the next small update could precede the `FrameClose`. Its progress would move the client's cursors past the dropped events: a silent watch gap.

**Fix.** The flag is set before the check, so a dropped update is the session's last.

**Test.** `muxserver` TestEndingChannelSendsNoUpdateAfterADroppedOffer.
