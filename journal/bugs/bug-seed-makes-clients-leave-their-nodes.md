# The start of a seed made clients leave healthy nodes

**Found** by a model that timed the main job with a target that was already running.

**How it showed.** Writes waited 0.7 to 1.9 s in the seed's first 3 s, beside thousands of new connections.

**Cause.** A client that heard of the new epoch from the target first took its source node for restored.

**Fix.** It probes that node before it dials. [The decision](../stale-notices.md) has the trace, the options and the cost.

**Test.** `TestSeedThatTheTargetAnnouncesFirstCausesNoDial`.
