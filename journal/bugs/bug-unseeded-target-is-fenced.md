# A cluster that no seed had reached was fenced in its next use

**Found by** a model tester of the orchestrator's changes. A `seed` never reached the target, and was cancelled. `cutover init` then gave the empty cluster
a keyspace of its own. The orchestrator fenced it within 200 ms, in the plan or [outside it](bug-retired-source-leaves-the-plan.md), for good.

**Cause.** A backup of release v0.1.0 has no keyspace id, so a fence also accepted an equal instance as proof of the same site.
A seed records both instances when it is decided, even that of a cluster that stays empty.

**Fix.** Only a source can have such a backup, and only one that did not start empty. `Record.getOriginalInstance` gives the orchestrator's two fences
no other instance, and `Status.IsOutdatedBy`, which the bridges use, compares only the link's source.
Requiring a keyspace id that equals the instance was rejected: a backup that the release of feature version 2 has opened has a random one.

**Cost.** The record has a new field, [`original_source`](bug-reseeded-source-not-fenced.md).

**Test.** `core` TestClusterThatNoSeedHasReachedIsNotFencedInItsNextUse and `replication` TestAnyLaterEpochFencesAnEarlierPrimary.

**A related case that is intended.** `init --endpoints` on an emptied source, between the opening of its seed and the first message, makes a second keyspace at the site's addresses.
On real processes the bridges fenced it, and the site reattached the source once it had been emptied again. Meanwhile a new client of both clusters failed with the keyspace mismatch. `init` with the plan was refused.
