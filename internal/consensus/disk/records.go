package disk

import "go.etcd.io/raft/v3/raftpb"

// The structs in this file are stored with package codec.

// segmentHeader is the first frame of a segment. Its frame's salt is the segment's sequence number.
type segmentHeader struct {
	// Salt seals the segment's records. It is random, so neither the old contents of
	// a recycled file nor a client's value can pass for a record.
	Salt uint64 `field:"1"`
	// PreviousSize is the size of the valid part of the previous segment, all of it durable.
	PreviousSize int64 `field:"2"`
	// Reset discards the entries of all earlier segments.
	Reset bool `field:"3"`
	// State is the hard state at the start of the segment, so earlier segments can be dropped.
	State hardState `field:"4"`
	// Identity is that of the segment's file. It counts while IdentityRecordID is the directory's identityRecord.ID.
	Identity         fileIdentity `field:"6"`
	IdentityRecordID uint64       `field:"7"`
	// IsPadded means that the file only ever has a size that getPaddedSize returns.
	IsPadded bool `field:"8"`
}

// logRecord is one call of AppendLog.
type logRecord struct {
	// SyncedSize is the size of the segment that was durable when the record was written.
	// It proves that damage below that offset is corruption and not a torn write.
	SyncedSize int64      `field:"1"`
	State      *hardState `field:"2"`
	Entries    []logEntry `field:"3"`
}

type hardState struct {
	Term   uint64 `field:"1"`
	Vote   uint64 `field:"2"`
	Commit uint64 `field:"3"`
}

type logEntry struct {
	Index uint64           `field:"1"`
	Term  uint64           `field:"2"`
	Type  raftpb.EntryType `field:"3"`
	Data  []byte           `field:"4"`
}

func (s hardState) convertToRaft() *raftpb.HardState {
	return &raftpb.HardState{Term: &s.Term, Vote: &s.Vote, Commit: &s.Commit}
}

func (e *logEntry) convertToRaft() *raftpb.Entry {
	return &raftpb.Entry{Index: &e.Index, Term: &e.Term, Type: &e.Type, Data: e.Data}
}
