package kv

import (
	"context"
	"time"
)

// Service is one node's client interface. Errors other than ctx's are *Error.
type Service interface {
	// Do executes request. It waits through elections and cutovers instead of
	// failing, until ctx ends. It does not modify request, and the caller must
	// not modify the response.
	Do(ctx context.Context, request *Request) (*Response, error)
	// Open starts a session, which carries watches and routing notices.
	Open(hello Hello) (Session, error)
}

// WriterID identifies a source of writes. A writer picks a random nonzero ID.
type WriterID uint64

// RequestSequence numbers one writer's writes, from 1.
type RequestSequence uint64

// ChangeSequence numbers the changes of a keyspace, with or without a revision.
type ChangeSequence uint64

// RequestID makes a write idempotent: the store executes each ID at most once,
// on either cluster, and answers a repeat with the recorded reply.
type RequestID struct {
	Writer   WriterID        `field:"1"`
	Sequence RequestSequence `field:"2"`
}

// Request is any request. Exactly one of the pointer fields, those of Op included, is set.
type Request struct {
	Op           Op                   `field:"1"`
	Compact      *CompactRequest      `field:"2"`
	Grant        *GrantRequest        `field:"3"`
	Revoke       *RevokeRequest       `field:"4"`
	Renew        *RenewRequest        `field:"5"`
	InspectLease *InspectLeaseRequest `field:"6"`
	ListLeases   *ListLeasesRequest   `field:"7"`
	GetRevision  *RevisionRequest     `field:"8"`

	// ID identifies a write. If it is zero, the receiving node assigns one.
	ID RequestID `field:"9"`
	// OldestPending is the writer's lowest sequence that still awaits a reply.
	// The store discards the replies below it and never executes those sequences.
	OldestPending RequestSequence `field:"10"`
	// Floor is the highest revision that the client had seen when it first sent
	// the request; a retry of a write must carry the same value. No reply is older.
	Floor Revision `field:"11"`
	// FloorSequence is the highest Update.Sequence that had come with a Progress equal to Floor, or 0. A retry must
	// carry the same value. It proves that a write is new where many writes in a row have taken no revision.
	FloorSequence ChangeSequence `field:"20"`
	// Group and GroupEpoch are the client's assignment. A write with an older
	// epoch than the group's fence gets CodeFenced. Epoch 0 is never fenced.
	Group      string     `field:"12"`
	GroupEpoch GroupEpoch `field:"13"`
	// Monotonic lets any node at or past Floor answer a read without a quorum.
	Monotonic bool `field:"14"`
	// MaxReplyBytes, if positive, lowers MaxReadReplyBytes for this read. Each server on the way reserves
	// that much memory for the reply. Leave it 0 to let the first server find the size.
	MaxReplyBytes int64 `field:"15"`
	// Timeout, if positive, is how much longer the sender waits. A node then stops working on the request.
	Timeout time.Duration `field:"21"`
	// A put in Op fails with CodeLeaseNotFound if it names the ID of ExpectedLease and that lease has another GrantID.
	ExpectedLease *LeaseGrant `field:"22"`
	// IsDeferred marks a read that has waited for the sender's credit. It does not queue behind the reads that
	// have not.
	IsDeferred bool `field:"23"`
	// LeaseOwner is set by the first server. It owns a granted lease. One that it may not use counts as not found.
	LeaseOwner LeaseOwner `field:"30"`
}

// IsWrite reports whether r changes state and therefore needs a RequestID.
// A renewal is safe to repeat and needs none.
func (r *Request) IsWrite() bool {
	if r.Op.Txn != nil {
		return !r.Op.IsReadOnly()
	}
	return r.Op.Put != nil || r.Op.Delete != nil || r.Compact != nil || r.Grant != nil || r.Revoke != nil
}

// Response is the reply to a Request.
type Response struct {
	// Revision is the store's revision after the request.
	Revision Revision `field:"1"`
	// Result answers Request.Op.
	Result OpResult `field:"2"`
	// Leases has one element for Grant and InspectLease, one for each ID of
	// Renew, in order, and one for each lease for ListLeases.
	Leases []Lease `field:"3"`
	// LeaseClock is the reading of the store's lease clock when it executed a Grant or Renew.
	LeaseClock time.Duration `field:"4"`
}
