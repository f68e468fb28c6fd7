package kv

// LeaseOwner is a hash of a limited client's name. Its highest bit is set, and its lowest 16 bits are clear. Zero
// stands for a client without limits, which may use every lease.
//
// From feature version 5 the store records the owner of a lease in an even GrantID. See journal/lease-owners.md.
type LeaseOwner uint64

const (
	// ownedGrantBits are those of a GrantID that do not hold its LeaseOwner.
	ownedGrantBits = 1<<16 - 1
	// UnownedGrantID marks a lease whose ID the store chose, which no limited client owns.
	UnownedGrantID GrantID = 2
)

// NewLeaseOwner takes a hash of the client's name.
func NewLeaseOwner(hash uint64) LeaseOwner { return LeaseOwner(hash&^ownedGrantBits | 1<<63) }

// MarkGrant returns id with o as its owner. o must not be zero.
func (o LeaseOwner) MarkGrant(id GrantID) GrantID {
	return GrantID(o)&^ownedGrantBits | id&ownedGrantBits&^1
}

// MayUse is false if the lease with id records another owner than o.
func (o LeaseOwner) MayUse(id GrantID) bool {
	return o == 0 || id == 0 || id&1 == 1 || LeaseOwner(id&^ownedGrantBits) == o
}
