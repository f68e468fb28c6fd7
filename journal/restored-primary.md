# A primary restored from a backup

Superseded by [unproven-groups.md](unproven-groups.md).

## Problem

The standby skips each change at or below its own sequence as a duplicate. After all of the primary's disks are restored, the
primary gives those sequences to other changes, and the standby skips them too. Its reads wait for the primary's position, which it
has passed, so it answers from the lost history while it forwards writes to the new one.

On a local topology we restored the source to 30 writes earlier and put `new` at revision 3. Eight seconds later a linearizable read on the target
still returned `lost30`, and `status` showed a verified, following mirror. In sync mode it was worse: in the orchestrator's
simulation the restored target reported the source's lead as lag, the orchestrator detached after 1.02 s, and that discards the only
complete copy.

The existing check for a restored standby did not fire. It needs a position that stands still, and a primary's keeps advancing.

## Options

| Option | Result |
|---|---|
| Seed again | Separates the clusters, but erases the only copy of acknowledged writes. |
| A node exits if, after a read barrier, its standby's position exceeds its own | Needs no orchestrator, but turns a restore into an outage, and a primary that has passed its standby escapes it. Not built. |
| The orchestrator compares positions, then cancels or forces a rollback | Chosen. It checks the keyspace id, and a false alarm loses no write. |

The timer is keyed by the standby's position, which stands still while it skips changes. The statuses of the two clusters can be
500 ms apart, so a cancel waits 1 s. In sync mode the check only replaces a detach that was already due.

Tests: one of the cancel, since deleted with it, and `TestTargetRestoredInSyncModeIsRolledBack`, which both failed without the fix.

## The second before the orchestrator acts

With only that fix, two reads in the first second still returned `lost30`. Three tests on real nodes, without an orchestrator, each failed:

| Test | Before | Fix |
|---|---|---|
| `TestStandbyOfARestoredPrimaryDoesNotReadTheLostHistory` | The standby returned `lost9` at revision 11 after `new0` was written at 2. | It forwards the read if the confirmation is behind the position that the node had before it asked, or has another digest at the same one. |
| `TestRestoredSyncTargetAcknowledgesNoWrite` | The target acknowledged a write at revision 2, which the source held as another write. | An acknowledgement carries the digest, and counts only if a retained change has that position and digest. |
| `TestRelayOfAnotherSiteIsRefused` | A read missed an acknowledged write, and a put was executed by the other site's source. | Confirmations and forwarded requests carry the keyspace id. |

We had expected the third to concern only confirmations. The misrouted write is worse, and needs only two sites with the same cluster names
and one wrong relay address, because seeds and epochs start from the same numbers everywhere.

An acknowledgement that is ahead of a node is normal, since bridges push it to followers that have not applied the change yet. The options were:

| Option | Result |
|---|---|
| Ignore it until the node catches up | A follower that is always two changes behind never releases, because each acknowledgement replaces the last. |
| Compare digests once after a restart, then trust positions | Misses a batch of the lost history that a paused bridge delivers later. |
| Keep one such acknowledgement until the node reaches it | Chosen. It costs two slice lookups for each view and no message. A follower that is behind the source releases a write when it reaches the kept acknowledgement, not when it applies the write. |

## What remains

A primary that passes the standby before the orchestrator acts is caught only by the digest, and the standby is then seeded again. A sync
target releases nothing meanwhile, so only its waiting requests advance its position. The digest covers keys and leases, not recorded replies.
