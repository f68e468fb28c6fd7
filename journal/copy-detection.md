# Detecting a copied data directory

## Problem

A restored directory passed every checksum. A quorum of copies served old data as after a power loss, and only the
[restart command](restart-detection.md) recorded that something might be missing. Losing history should take an explicit `cutover restore`.

## What identifies a file

| Option | Result |
|---|---|
| Change time | `chown` and a rename change it. |
| Device number | It can differ at each boot. |
| Inode alone | ext4 gives a deleted file's inode to the next one, so `rm` and then `cp -a` can match. |
| Inode and birth time | Chosen. No copying tool can set either. |

A volume snapshot and an overwrite in place keep both, so the revision jump and the restart command stay.

## Where the identities are stored

The first plan was one file that lists the marker and every segment. It was dropped on paper:

- Each new segment would rewrite and sync that file on the append path, and could find the disk full.
- If only the log is restored, its segments have long left the list, so nothing differs.
- v0.2.0 does not maintain the list. If it replaces corrupt contents, segment 1 exists again with another inode, which looks like a copy.

Now each segment's header holds its own identity, which costs one `statx` and no sync, and is atomic with the segment.
`file-identities` holds those of the marker and the chunk storage, and a random id that the headers repeat. A new id retires all
earlier headers at once, so accepting a copy rewrites no segment. The chunk storage is compared only if some segment has the id;
otherwise v0.2.0 has replaced the contents.

Opening a directory never writes the record. A node does when it joins, after it has stored that it is incomplete. So a waiting
majority stays recognizable, and a crash between the two writes leaves a copy a copy.

## The orchestrator

It has no restore command, so `AcceptsCopies` counts a copy as intact. That is safe because a restarted quorum
[waits for every member](wait-for-every-member.md). The flag for the restart command travels in stamps, because the leader may be a replica that kept running,
and is stored until a read barrier has passed, because the replicas may crash before the command commits.

## What stays

`Owner` and `CopiedEnd` were to go. Clones of one node's volume have its inodes, and so are undetected; without `Owner` five clones would prove
an uncommitted tail to be committed. Treating another owner as a copy was rejected: renaming members can permute their ids, and would stop the cluster.

## Limits

A file system that renumbers inodes at each mount makes every restart a copy. None was tested but ext4.

## Tests

`TestRestoredFilesAreACopy`, `TestMaintainedDirectoryIsNotACopy`, `TestPowerLossIsNeverTakenForACopy`, `TestMinorityOfCopiesCatchesUp`,
and `TestMajorityOfCopiesWaitsAndKeepsItsData`, whose nodes serve without the check. The simulated file system rebuilds a directory after a power loss,
so that test reads the simulation's file ids instead of inodes.

The record now [also holds the end of the log](bugs/bug-partial-directory-is-accepted.md), at the price of the syncs that this design avoided.
