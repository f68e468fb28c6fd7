package replication

import "github.com/zorvanne/cutover/internal/flow/headroom"

// Retention describes what a node would retain for a standby. A build below feature version 4 reports zeros.
type Retention struct {
	// ChangeBytesPerSecond is what the writes of the last 30 s would add to Status.RetainedBytes, with or without a
	// link.
	ChangeBytesPerSecond int64 `field:"1" json:"change_bytes_per_second"`
	// NodeLimitBytes is the limit that follows from the node's memory, or 0 if that is unknown.
	NodeLimitBytes int64 `field:"2" json:"node_limit_bytes"`
}

// GetSeed returns the state of the seed that the primary's node serves, once chunkCount chunks have been read.
func (s *Status) GetSeed(chunkCount uint64) headroom.Seed {
	return headroom.Seed{
		DataBytes: s.DataBytes, CopiedBytes: int64(chunkCount) * PageBytes,
		RetainedBytes: s.RetainedBytes, MaxRetainedBytes: s.MaxRetainedBytes,
		ChangeBytesPerSecond: s.Retention.ChangeBytesPerSecond,
	}
}
