# A new watch could take the slot of a paused one

**Found by** a model tester, from reading.

**Symptom.** A client at the limit of 100,000 watches could open another while one was paused for a full buffer. The node would then
refuse the older one when it resumed.

**Cause.** A paused watch is cancelled on the node, which alone counted watches.

**Fix.** The library counts its own watches, and ends the new one. A node's limit of 2,000,000 is shared with other clients, so a
resumed watch can still end there, with an explicit error.

**Cost.** None.

**Test.** `TestPausedWatchCountsTowardTheLimit` in `client`.
