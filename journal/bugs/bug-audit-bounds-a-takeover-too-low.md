# The audit's bound for a takeover was too low

**Found** in one run of `TestDeclaredLossesKeepTheOtherPromises/seed-2`, whose log was not kept. The new primary held more revisions than `MaxKeptRevision`.

**Cause.** The test killed the standby, wrote a marker 700 ms later, and took that as the bound. But a bridge goes on reading up to 16 batches, and repeats each while the standby is unavailable.
Usually the restarted standby refuses them, because it is unverified. If the orchestrator verifies it before a bridge's next attempt, it applies them, and if the detach was slow they reach past the marker. The product is right to keep them.

| Runs of that loss | Kept revision, against the bound |
|---|---|
| Unchanged | 729 ≤ 820, 575 ≤ 664, 948 ≤ 998, 1,063 ≤ 1,155 |
| The marker follows the kill at once, and the bridges are paused while the standby restarts | 813 > 784, 654 > 577 |
| The same, with the fix | within the bound, twice |

**Fix.** The test cuts the bridges' links before it writes the marker, as it already did for the other direction. The bound and the checker are unchanged.

## "site forgets the migration"

That case of `TestRestartsAndRestores` had also failed once, and failed again here. It reverts both clusters and the orchestrator, and then seeds without an override. The running bridges [fence the source](bug-reverted-site-is-fenced.md), as they should.
The four cases in which the site forgets something test what clients do after a revert that nobody notices, so they now restart the bridges too. "site is restored from before the promote" and "async clusters are restored" keep theirs, and run the override.
