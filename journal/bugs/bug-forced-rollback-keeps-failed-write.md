# A forced rollback kept a write whose condition no longer held

**Found by** a model tester, with `adoption/known-forced-rollback-keeps-failed-write`. The manual listed it as a weaker promise.

**Symptom.** A direct put on the source overtook the replay of a compare-and-swap on that key, and the target was lost. The source then served `swapped` in place of `direct`.

**Cause.** A replay's guard compares the cursor, which a stray revision leaves alone, so one more replay applies. The takeover kept it.

**Fix.** The takeover reverts that replay, which no client has been told of, and compacts the revisions that show it. Its transaction fails if another replay has arrived
since the check. See [the decision](../etcd-standby-revocations.md).

**Cost.** Only in that case: watches list again, and the reverted keys have new revisions and versions.

**Tests.** `TestTakeoverRevertsAMisplacedReplay` in `test/etcdmirror` (`external`). The simulation checks every takeover, and three mutations remove the parts of the fix.
