package kv

import "time"

// Field names a field of KeyValue to sort or compare by.
type Field uint8

// The fields. FieldKey is valid only for sorting and FieldLease only for comparing.
const (
	FieldKey Field = iota
	FieldVersion
	FieldCreateRevision
	FieldModRevision
	FieldValue
	FieldLease
)

// RangeRequest reads keys. The store filters, then sorts, then applies Limit.
type RangeRequest struct {
	Keys KeyRange `field:"1"`
	// Limit is the maximum number of keys returned; 0 means no limit.
	Limit int64 `field:"2"`
	// Revision is the revision to read at; 0 or less means the current one.
	Revision   Revision `field:"3"`
	SortBy     Field    `field:"4"`
	Descending bool     `field:"5"`
	KeysOnly   bool     `field:"6"`
	CountOnly  bool     `field:"7"`
	// The revision filters are inclusive; 0 disables one.
	MinModRevision    Revision `field:"8"`
	MaxModRevision    Revision `field:"9"`
	MinCreateRevision Revision `field:"10"`
	MaxCreateRevision Revision `field:"11"`
	// SkipCount leaves RangeResponse.Count at 0, so that the cost of a page
	// depends on Limit and not on the size of the range.
	SkipCount bool `field:"12"`
}

// RangeResponse is the result of a RangeRequest.
type RangeResponse struct {
	KVs []KeyValue `field:"1"`
	// More is true if Limit cut the filtered result.
	More bool `field:"2"`
	// Count is the number of keys in the range, ignoring Limit and the filters.
	Count int64 `field:"3"`
}

// PutRequest writes one key.
type PutRequest struct {
	Key            []byte  `field:"1"`
	Value          []byte  `field:"2"`
	Lease          LeaseID `field:"3"`
	ReturnPrevious bool    `field:"4"`
	// KeepValue and KeepLease leave that field of an existing key unchanged.
	KeepValue bool `field:"5"`
	KeepLease bool `field:"6"`
}

// PutResponse is the result of a PutRequest.
type PutResponse struct {
	Previous *KeyValue `field:"1"`
}

// DeleteRequest deletes a range of keys in one revision.
type DeleteRequest struct {
	Keys           KeyRange `field:"1"`
	ReturnPrevious bool     `field:"2"`
}

// DeleteResponse is the result of a DeleteRequest.
type DeleteResponse struct {
	DeletedCount int64      `field:"1"`
	Previous     []KeyValue `field:"2"`
}

// Operator is the relation that a Compare tests.
type Operator uint8

// The operators.
const (
	Equal Operator = iota
	Greater
	Less
	NotEqual
)

// Compare tests Field of every key in Keys against Value (for FieldValue) or Number.
// A missing key has version, revisions and lease 0, and fails every value comparison.
type Compare struct {
	Keys     KeyRange `field:"1"`
	Field    Field    `field:"2"`
	Operator Operator `field:"3"`
	Number   int64    `field:"4"`
	Value    []byte   `field:"5"`
}

// Op is one operation on keys. Exactly one field is set.
type Op struct {
	Range  *RangeRequest  `field:"1"`
	Put    *PutRequest    `field:"2"`
	Delete *DeleteRequest `field:"3"`
	Txn    *TxnRequest    `field:"4"`
}

// OpResult is the result of an Op. The field that matches the Op is set.
type OpResult struct {
	Range  *RangeResponse  `field:"1"`
	Put    *PutResponse    `field:"2"`
	Delete *DeleteResponse `field:"3"`
	Txn    *TxnResponse    `field:"4"`
	// Revision is the store's revision after the operation. It is 0 for a nested transaction.
	Revision Revision `field:"5"`
}

// TxnRequest runs Then if every Compare in If holds, and otherwise Else, atomically.
type TxnRequest struct {
	If   []Compare `field:"1"`
	Then []Op      `field:"2"`
	Else []Op      `field:"3"`
}

// TxnResponse is the result of a TxnRequest.
type TxnResponse struct {
	Succeeded bool       `field:"1"`
	Results   []OpResult `field:"2"`
}

// IsReadOnly reports whether op is a range, or a transaction of ranges alone.
func (op *Op) IsReadOnly() bool {
	if op.Txn == nil {
		return op.Range != nil
	}
	for _, branch := range [][]Op{op.Txn.Then, op.Txn.Else} {
		for i := range branch {
			if branch[i].Range == nil {
				return false
			}
		}
	}
	return true
}

// CompactRequest discards the history before Revision.
type CompactRequest struct {
	Revision Revision `field:"1"`
}

// GrantRequest creates a lease. An ID of 0 lets the store choose one.
type GrantRequest struct {
	ID         LeaseID `field:"1"`
	TTLSeconds int64   `field:"2"`
}

// RevokeRequest ends a lease and deletes its keys in one revision.
type RevokeRequest struct {
	ID LeaseID `field:"1"`
	// If ChecksGrant is true, a lease with another GrantID counts as not found.
	ChecksGrant bool    `field:"2"`
	GrantID     GrantID `field:"3"`
}

// RenewRequest restarts the TTL of each lease.
type RenewRequest struct {
	IDs []LeaseID `field:"1"`
	// RenewalIDs is empty, or has one element for each of IDs; see RenewalSequencer. If the renewal
	// that last restarted a lease's TTL has the same nonzero writer and the same or a higher
	// sequence, this one is a delayed copy: it gets the usual reply and restarts nothing.
	RenewalIDs []RequestID `field:"2"`
	// SendClocks is empty, or has one element for each of IDs; see LeaseClockSample. A nonzero
	// element backdates the start of the TTL to that reading of the lease clock, by at most half the TTL.
	// It also states that the holder renews every third of the TTL, so that the store can tell when it is late.
	SendClocks []time.Duration `field:"3"`
	// Owners is empty, or has one element for each of IDs: the Request.LeaseOwner of a renewal that a node has merged.
	Owners []LeaseOwner `field:"8"`
}

// InspectLeaseRequest reads one lease's remaining time and, optionally, its keys.
type InspectLeaseRequest struct {
	ID       LeaseID `field:"1"`
	WithKeys bool    `field:"2"`
}

// ListLeasesRequest lists the IDs of all leases.
type ListLeasesRequest struct{}

// RevisionRequest reads only the current revision.
type RevisionRequest struct{}

// LeaseGrant identifies one grant of a lease, by the ID and GrantID in the answer to its GrantRequest.
type LeaseGrant struct {
	ID      LeaseID `field:"1"`
	GrantID GrantID `field:"5"`
}

// Lease describes a lease in a Response.
type Lease struct {
	ID LeaseID `field:"1"`
	// TTLSeconds is the granted TTL, or 0 if the lease does not exist.
	TTLSeconds int64 `field:"2"`
	// RemainingSeconds (rounded down) and Keys answer an InspectLeaseRequest.
	RemainingSeconds int64    `field:"3"`
	Keys             [][]byte `field:"4"`
	// GrantID answers a GrantRequest, RenewRequest or InspectLeaseRequest. If it differs from the grant's, the holder's
	// lease has ended.
	GrantID GrantID `field:"5"`
}
