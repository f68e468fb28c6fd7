# One late node made a lost link block writes for 21 s

**Found by** the model that wrote [the overload rule](../busy-is-not-dead.md), as its price. A model tester showed that it needs no overload.

**Symptom.** On an idle site in sync mode the target's leader was stopped for 230 ms of every 330 ms. When both bridges were killed, writes waited 20 to 24 s instead of 0.8 s.

**Cause.** Late statuses raise the timeout to 30 s while both clusters answer. Nothing asked whether the bridges did. A `Confirm` takes about five round trips, so its age cannot separate slow from lost.

**Fix.** A node that has had no `Confirm` for 200 ms pings its bridges every 100 ms, which answer from their read loop. It reports the time since any frame as `RelaySilence`.
The 30 s apply only while some node of each cluster hears a bridge, within the same limit as the clusters' own answers. The write now takes 1.3 s.

The core's mock had one fault for a cut link and for a congested one. Its tests of load now lose every change and `Confirm` but no ping, for the same durations.

**Cost.** A network so full that no frame of any bridge reaches any node of a cluster for 1.3 s, or four times the statuses' delay, now causes a recovery.

**A bridge that reaches no node.** It still answered the pings, so the timeout stayed 30 s. Each poll of a bridge now carries the time since any frame of the other cluster,
and `RelaySilence` includes the lowest of those. Counting the bridges' polls at the unreached cluster was rejected: a poll can wait behind a large batch on a slow link, and a frame cannot.
On real processes the write met the script's 6 s in three runs of three.

**Tests.** `TestFailureOfABusySiteIsStillRecoveredInTime/link_lost`, `TestRelayIdleTimeSeparatesASlowLinkFromALostOne`, `TestRelayIdleTimeIncludesABridgeThatReachesNoNodeOfTheOtherCluster`.
