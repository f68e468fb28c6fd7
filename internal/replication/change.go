// Package replication defines what passes between two clusters: the change
// stream, the epoch and route state machines, and the Endpoint interface.
// It does no I/O.
package replication

import (
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/kv"
)

// Sequence numbers the changes of a keyspace without gaps, across both clusters.
type Sequence uint64

// Digest is a multiset hash of the current keys and leases.
type Digest uint64

// LeaseTime is a reading of the replicated lease clock. The clock never runs
// faster than real time, and stops while the cluster cannot acknowledge writes.
type LeaseTime time.Duration

// Position is a point in the change stream.
type Position struct {
	Sequence Sequence `field:"1" json:"sequence"`
	// Revision is the store's revision after the change at Sequence.
	Revision kv.Revision `field:"2" json:"revision"`
}

// Change is the effect of one command on the mirrored state.
type Change struct {
	Position Position `field:"1"`
	// Epoch is the epoch in which the change was made; a transition has the one that it ends.
	Epoch Epoch `field:"2"`
	// Digest is the digest after the change.
	Digest Digest `field:"3"`
	// Events are the key events of Position.Revision, in order, if the change took a revision.
	Events []kv.Event `field:"4"`

	// OmitsEvents is true if Events would be much larger than their cause. The standby then
	// executes Operation, or else deletes the keys of Revoked.
	OmitsEvents bool `field:"20"`
	// Operation also yields the Response of a Reply that has no Response and no Error.
	Operation *kv.Op `field:"21"`
	// OmittedBytes, unless 0, counts towards the retention limit in place of Operation. It covers the values
	// that Operation keeps, the reply's results apart from their keys, or the events that release v0.1.0 retained.
	OmittedBytes int64 `field:"22"`

	Reply      *Reply       `field:"5"`
	Granted    *Lease       `field:"6"`
	Revoked    kv.LeaseID   `field:"7"`
	Renewed    []kv.LeaseID `field:"8"`
	LeaseClock LeaseTime    `field:"9"`
	Compaction kv.Revision  `field:"10"`
	// EvictWritersBefore discards the writers whose last write precedes this sequence.
	EvictWritersBefore Sequence       `field:"11"`
	Route              *Route         `field:"12"`
	Configuration      *Configuration `field:"13"`
	// RenewalIDs and SendClocks are those of the kv.RenewRequest whose IDs are Renewed.
	RenewalIDs []kv.RequestID  `field:"14"`
	SendClocks []time.Duration `field:"15"`
	// Bump is the revision that the store skips to, without an event.
	Bump kv.Revision `field:"16"`
	// Branch is the branch of the previous change. A standby applies only a change that continues its own.
	Branch BranchID `field:"17"`
	// NewBranch is set if this change is the first of a branch.
	NewBranch *Branch `field:"18"`
	// FeatureVersion, unless 0, is the new Control.FeatureVersion.
	FeatureVersion version.Number `field:"23"`
	// FirstUncertain is that of the Gap that Bump makes.
	FirstUncertain kv.Revision `field:"24"`
	// LockDelayEnd, unless 0, is the new Control.LockDelayEnd.
	LockDelayEnd LeaseTime `field:"48"`
}

// Gap is the revisions between From and To, both excluded, which a revision bump skipped. To has no event.
type Gap struct {
	From kv.Revision `field:"1"`
	To   kv.Revision `field:"2"`
	// FirstUncertain, unless 0, says that a lost history may have had other events in the revisions from it through
	// From.
	FirstUncertain kv.Revision `field:"3"`
}

// Lease is the stored form of a lease.
type Lease struct {
	ID         kv.LeaseID `field:"1"`
	TTLSeconds int64      `field:"2"`
	Deadline   LeaseTime  `field:"3"`
	// LastRenewal identifies the last renewal that took effect, or is zero. It is not part of the digest.
	LastRenewal kv.RequestID `field:"4"`
	// Group and GrantID are not part of the digest either.
	Group   LeaseGroup `field:"5"`
	GrantID kv.GrantID `field:"6"`
}

// LeaseGroup is a hash of the name of the client group that was granted a lease, or 0 if release v0.1.0 granted it.
type LeaseGroup uint32

// Reply is the recorded result of a write. Either Response or Error is set.
type Reply struct {
	ID            kv.RequestID       `field:"1"`
	OldestPending kv.RequestSequence `field:"2"`
	Response      *kv.Response       `field:"3"`
	Error         *kv.Error          `field:"4"`
	// Sequence is that of the change that recorded the reply, or 0 if release v0.1.0 made that change.
	Sequence Sequence `field:"5"`
	// OmittedBytes is the size of a Response of release v0.1.0 that Error replaces.
	OmittedBytes int64 `field:"6"`
}

// Writer is the stored form of a deduplicated source of writes.
type Writer struct {
	ID            kv.WriterID        `field:"1"`
	OldestPending kv.RequestSequence `field:"2"`
	LastWrite     Position           `field:"3"`
	// Horizon and HorizonSequence are the eviction horizon at the time that the record was created.
	Horizon         kv.Revision `field:"4"`
	HorizonSequence Sequence    `field:"5"`
	// DiscardedThrough is the highest write whose reply was discarded before the writer acknowledged it.
	DiscardedThrough kv.RequestSequence `field:"6"`
}

// Chunk is one piece of a seed or checkpoint. A complete image is the base
// chunks in key order, then the history chunks in revision order, then the rest.
type Chunk struct {
	// Base holds keys as they were at the image's history lower bound.
	Base []kv.KeyValue `field:"1"`
	// History holds the events after the minimum revision. If ContinuesRevision is set, it starts inside the previous
	// chunk's last revision.
	History           []kv.Event `field:"2"`
	ContinuesRevision bool       `field:"8"`
	Leases            []Lease    `field:"3"`
	Writers           []Writer   `field:"4"`
	Replies           []Reply    `field:"5"`
	// Changes holds retained changes without their events. A seed has none.
	Changes []Change `field:"6"`
	// Header is set in the first chunk of a seed.
	Header *Header `field:"7"`
}

// Header is the part of an image that is not paged.
type Header struct {
	Control               Control     `field:"1"`
	Position              Position    `field:"2"`
	Digest                Digest      `field:"3"`
	HistoryLowerBound     kv.Revision `field:"4"`
	Compaction            kv.Revision `field:"5"`
	LeaseClock            LeaseTime   `field:"6"`
	WriterHorizon         kv.Revision `field:"7"`
	WriterHorizonSequence Sequence    `field:"20"`
	// Gaps holds, in order, the gaps that end after HistoryLowerBound.
	Gaps []Gap `field:"8"`
	// NextGap is a ChangeBatch.NextGap that the cluster has not reached, or nil.
	NextGap *Gap `field:"9"`
}
