# A plain restart showed a quarantine for a moment

**Found by** a model tester, who saw `quarantined` briefly after plain restarts.

**Cause.** A primary's status that is late, or from a node that replays its log, lacks a branch that the standby already has. Gates reported that as a quarantine, with both overrides, and `recover --primary` accepted it.

**Fix.** A quarantine is reported only for a fenced standby, from nodes that have recovered, after any comparison that is due. Until then a step waits. The fence needs a probe of the primary that is newer than the standby's branch.

**Cost.** One more round trip before a fork is fenced.

**Test.** `core` TestOlderStatusOfThePrimaryIsNoQuarantine.
