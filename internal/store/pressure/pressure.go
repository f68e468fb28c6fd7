// Package pressure decides what a node does about the memory and the disk that it has not freed yet. It does no I/O and
// reads no clock. See journal/unfreed-space.md.
package pressure

const (
	// A node may hold half of its database limit in addition to that limit, and at least minAllowanceBytes, which
	// exceeds the log of three checkpoints.
	minAllowanceBytes = 256 << 20
	// The margin is the part of the disk that is left for the log of deletes, renewals and refused writes.
	diskPerMarginByte = 16
	maxMarginBytes    = 64 << 20
	// A byte that is put takes memory in the store and in the log, and disk in the log, a checkpoint and the next base.
	memoryPerPutByte = 2
	diskPerPutByte   = 3
	// The disk's pacer guarantees only the rate of the log, which checkpoints share with the rewrite of the base, and
	// which a put that keeps its value exceeds. Past these backlogs they are not paced.
	maxUnsavedBytes   = 512 << 20
	maxRebaseLagBytes = 64 << 20
	// checkpointBytes of puts need a checkpoint, even if their log is too small to cause one.
	checkpointBytes = 128 << 20
)

// Usage describes one node at one moment.
type Usage struct {
	// LimitBytes is the node's own limit on DatabaseBytes.
	LimitBytes, DatabaseBytes int64
	// LiveBytes is the size of the current keys. HeldBytes adds all history in memory, compacted or not.
	LiveBytes, HeldBytes int64
	// RetainedBytes is the size of the changes that the standby lacks. The link's own limit bounds them.
	RetainedBytes int64
	// UnsavedBytes is the size of the puts since the last checkpoint.
	UnsavedBytes int64
	// DiskBytes is the size of the file system, or 0 if that is unknown.
	DiskBytes, FreeDiskBytes int64
	// SavedKeyBytes is the size of the last checkpoint's keys and history, and SavedTableBytes that of its leases and
	// replies, which each checkpoint writes again.
	SavedKeyBytes, SavedTableBytes int64
	// NextBaseBytes is the part of the next base that is on disk, and RebaseGrowthBytes the growth of HeldBytes since
	// its rewrite began, while that runs.
	NextBaseBytes, RebaseGrowthBytes int64
	// HasNextBase means that only a checkpoint can free the previous base, or allow another rewrite.
	HasNextBase bool
	// IsTrimBlocked means that compacted history must stay until a checkpoint holds it.
	IsTrimBlocked bool
	// IsFullyTrimmed means that no write has followed the compaction revision, and that all earlier history is freed.
	IsFullyTrimmed bool
	// IsSendingCheckpoints means that a peer may hold the current base, and need a later checkpoint.
	IsSendingCheckpoints bool
}

// NeedsRevision reports whether one put must succeed although a quorum has only quorumRoomBytes. The keys that the
// compaction revision has deleted are freed only by a compaction at a later revision, which nothing else may create.
func (u Usage) NeedsRevision(quorumRoomBytes int64) bool {
	return u.IsFullyTrimmed && u.HeldBytes-u.DatabaseBytes > -quorumRoomBytes
}

// Level is how far a node goes to free space. Each level includes the actions of the lower ones.
type Level uint8

const (
	// Normal frees space at the pace that protects the latency of writes.
	Normal Level = iota
	// Elevated frees it without delay or pacing.
	Elevated
	// Severe also ends the backups and scans that hold compacted history.
	Severe
	// Critical also suspends the node's log while it frees space, if the other nodes are a quorum.
	Critical
)

// Verdict is the result of Assess.
type Verdict struct {
	Level Level
	// RoomBytes is the size of the puts that the node can take if it frees nothing. It may be negative.
	RoomBytes int64
	// IsDiskShort means that the disk alone is at least Elevated, and IsDiskExhausted that it has no room.
	IsDiskShort, IsDiskExhausted bool
	// EndsReaders means that the level is at least Severe, and that compacted history is a substantial cause.
	EndsReaders bool
	// IsUnpaced suspends the disk's pacing, and NeedsCheckpoint asks for a checkpoint.
	IsUnpaced, NeedsCheckpoint bool
	// SkipsHistory trims history that no checkpoint holds yet, and then writes a whole image, because that is smaller.
	SkipsHistory bool
	// KeepsBase postpones a rewrite of the base.
	KeepsBase bool
}

// NeedsCompaction reports whether a leader with this verdict should keep only the minimum history, if a quorum has
// quorumRoomBytes. A leader that alone is short of space, as through other files on its disk, compacts nothing.
func (v Verdict) NeedsCompaction(quorumRoomBytes int64) bool {
	return quorumRoomBytes <= 0 || v.Level >= Severe && quorumRoomBytes <= 2*v.RoomBytes
}

// Assess returns the verdict on u.
func Assess(u Usage) Verdict {
	verdict := assessMemory(u)
	if u.DiskBytes > 0 {
		disk := assessDisk(u)
		verdict = Verdict{
			Level: max(verdict.Level, disk.Level), RoomBytes: min(verdict.RoomBytes, disk.RoomBytes),
			IsDiskShort: disk.Level > Normal, IsDiskExhausted: disk.RoomBytes <= 0,
			EndsReaders: verdict.EndsReaders || disk.EndsReaders,
		}
	}
	verdict.IsUnpaced = verdict.Level >= Elevated || u.UnsavedBytes > maxUnsavedBytes ||
		u.RebaseGrowthBytes-u.NextBaseBytes > maxRebaseLagBytes
	verdict.NeedsCheckpoint = u.UnsavedBytes > checkpointBytes || verdict.Level >= Elevated && u.IsTrimBlocked ||
		verdict.Level >= Severe && u.UnsavedBytes > 0 || verdict.IsDiskShort && u.HasNextBase
	verdict.SkipsHistory = verdict.Level >= Elevated && u.IsTrimBlocked &&
		u.UnsavedBytes > u.DatabaseBytes+u.RetainedBytes+u.SavedTableBytes
	// A node that loads the checkpoint holds all of it in memory until its first trim.
	verdict.KeepsBase = u.IsSendingCheckpoints && !verdict.IsDiskShort && u.SavedKeyBytes < 2*u.LimitBytes
	return verdict
}

func assessMemory(u Usage) Verdict {
	allowance := max(u.LimitBytes/2, minAllowanceBytes)
	// A database above this node's limit is not unfreed space: other nodes' limits have admitted it.
	excess := u.HeldBytes + u.UnsavedBytes - u.RetainedBytes - max(u.LimitBytes, u.DatabaseBytes)
	verdict := Verdict{RoomBytes: (allowance - excess) / memoryPerPutByte}
	switch {
	case excess > allowance*3/2:
		verdict.Level = Critical
	case excess > allowance/2:
		verdict.Level = Severe
	case excess > allowance/4:
		verdict.Level = Elevated
	}
	verdict.EndsReaders = verdict.Level >= Severe && u.HeldBytes-u.DatabaseBytes > allowance/4
	return verdict
}

// assessDisk keeps room for the next checkpoint and the next base, because only those free the log and the history.
func assessDisk(u Usage) Verdict {
	margin := min(u.DiskBytes/diskPerMarginByte, maxMarginBytes)
	baseBytes := max(0, u.LiveBytes-u.NextBaseBytes)
	requiredBytes := baseBytes + u.UnsavedBytes + u.SavedTableBytes
	// An eighth covers the rounding of chunks to pages.
	slack := u.FreeDiskBytes - requiredBytes - requiredBytes/8 - margin
	garbageBytes := max(0, u.SavedKeyBytes+u.UnsavedBytes-u.DatabaseBytes)
	verdict := Verdict{RoomBytes: slack / diskPerPutByte}
	switch {
	// Once no base fits, only the deletes in the log can help.
	case slack < -margin/2 && u.FreeDiskBytes >= baseBytes:
		verdict.Level = Critical
	case slack < garbageBytes/2:
		verdict.Level = Severe
	case slack < max(garbageBytes, 4*margin):
		verdict.Level = Elevated
	}
	verdict.EndsReaders = verdict.Level >= Severe && u.HeldBytes-u.DatabaseBytes > margin/2
	return verdict
}
