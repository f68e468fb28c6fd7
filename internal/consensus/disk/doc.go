// Package disk is a node's durable storage: a Raft log, immutable chunks, and named
// roots that refer to chunks. Packages diskv1 and diskv2 supply the byte formats.
//
// docs/formats.md has the layout.
//
// # Log
//
// An append is one record and at most one fdatasync. A segment ends at its size limit and at each restart. An invalid
// header, a missing middle segment, or a valid size that differs from the next segment's header is corruption. After a
// crash, damage to the last synced append looks like a torn write, so package consensus trusts no disk to be current.
//
// # Chunks and roots
//
// A chunk is deleted in the background once no root and no reference in memory names it. Each start skips a random
// range of IDs, so a chunk from before a wipe or a restore matches no later one. Opening a directory verifies every
// root, and every chunk that one names. A frame's salt is a chunk's ID, the hash of a root's name, or for a segment's
// header its sequence number.
//
// bbolt checksums neither its page headers nor its free list, so diskv1 also checks that used and free pages partition
// the file. Damage to either meta page is corruption. A branch page that refers to itself is not detected, and can hang
// the node.
//
// # Failed writes
//
// A write that fails leaves earlier data intact. A failed sync is never repeated, because Linux reports the error once
// and keeps the pages readable. If it failed for lack of space and its data is still in memory, that is written again.
// Otherwise every later write of the log, or of chunks and roots, fails. The log's unsynced records are truncated, so
// that a restart cannot read them from the page cache. A write without space first frees the unreferenced chunks, and
// then the segments that are kept for reuse. Unless it is a chunk, it then shrinks the file reserved-space.
//
// # File identities
//
// The file file-identities holds a random id, and the identities of the marker and of the chunks' file or directories.
// Each segment's header holds that id and the segment's own identity. A segment with another id, or none as in v0.2.0,
// is not checked. The file also holds its own identity and the end of the log, and is replaced at each new segment and
// at Close. The directory is a copy if the file is damaged or missing, or the log ends earlier. A node draws a new id
// when it joins with a new or copied directory.
package disk
