package replication

import "slices"

// ReadChangesRequest asks for the cluster's own changes that follow After and
// that the other cluster has not acknowledged.
type ReadChangesRequest struct {
	SeedID SeedID   `field:"1"`
	After  Sequence `field:"2"`
	// ExtraPageCount is the most batches that ChangeBatch.Following may hold, up to MaxExtraPageCount.
	ExtraPageCount uint8 `field:"3"`
	// Bridge names the caller. While another named bridge keeps the standby current, the reply has no changes.
	Bridge string `field:"4"`
}

// MaxExtraPageCount bounds the pages of about 1 MiB that a reply carries beyond its first.
const MaxExtraPageCount = 15

// ChangeBatch holds consecutive changes.
type ChangeBatch struct {
	SeedID  SeedID   `field:"1"`
	Changes []Change `field:"2"`
	// NeedsAcknowledgement is true if replies on the producing cluster wait for the acknowledgement.
	NeedsAcknowledgement bool `field:"3"`
	// Following holds the next batches, which share this one's round trip. Only ReadChanges sets it.
	Following []ChangeBatch `field:"4"`
	// Previous is the fingerprint that the first change continues, or zero if the other cluster has acknowledged it.
	Previous Fingerprint `field:"5"`
	// NextGap is set if the revision of the last change is uncertain.
	NextGap *Gap `field:"6"`
}

// Split divides b, without its Following, into at most partCount batches with the same effect. A batch that may hold an
// uncertain revision stays whole, because a part that ended with one would lack its NextGap.
func (b *ChangeBatch) Split(partCount int) (parts []*ChangeBatch) {
	if b.NextGap != nil || slices.ContainsFunc(b.Changes, func(change Change) bool { return change.Bump != 0 }) {
		partCount = 1
	}
	length := (len(b.Changes) + partCount - 1) / partCount
	for start := 0; start < len(b.Changes); start += length {
		part := *b
		part.Changes, part.Previous = b.Changes[start:min(start+length, len(b.Changes))], b.GetPrevious(start)
		part.Following = nil
		parts = append(parts, &part)
	}
	return parts
}

// Acknowledgement states that a quorum of a cluster holds the changes up to Position.
type Acknowledgement struct {
	SeedID SeedID `field:"1"`
	// Epoch is the epoch that the cluster was at, at Position.
	Epoch    Epoch    `field:"2"`
	Position Position `field:"3"`
	// Digest is the cluster's digest at Position.
	Digest Digest `field:"4"`
}
