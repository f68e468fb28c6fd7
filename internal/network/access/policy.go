package access

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// leaseSerialBits is the size of the random part of a limited client's lease ID. The 23 bits above it are its LeaseTag.
const leaseSerialBits = 40

// LeaseTag is the upper part of the ID of each lease that a limited client owns.
type LeaseTag int64

// ComputeLeaseTag returns the tag of an identity. It is not 0, so that no client owns the small IDs that people choose.
func ComputeLeaseTag(identity string) LeaseTag {
	digest := sha256.Sum256([]byte(identity))
	return LeaseTag(binary.BigEndian.Uint64(digest[:])%(1<<(63-leaseSerialBits)-1) + 1)
}

// Policy holds the limits of one client. It is immutable, and nil permits everything.
type Policy struct {
	identity   string
	leaseTag   LeaseTag
	leaseOwner kv.LeaseOwner
	canReadAll bool
	// Each range is that of a prefix. readable includes writable.
	readable, writable []kv.KeyRange
	// migration, unless nil, replaces all rights above.
	migration *migrationRights
}

// NewPolicy returns nil if limits is empty. identity excludes limits, so that a client keeps its leases when they
// change.
func NewPolicy(identity string, limits Limits) *Policy {
	if limits == "" {
		return nil
	}
	decoded, _ := limits.Decode() // Invalid limits permit nothing.
	p := &Policy{identity: identity, leaseTag: ComputeLeaseTag(identity), canReadAll: decoded.CanReadAll}
	digest := sha256.Sum256([]byte(identity))
	// The tag uses the first 8 bytes.
	p.leaseOwner = kv.NewLeaseOwner(binary.BigEndian.Uint64(digest[8:]))
	for _, prefix := range slices.Concat(decoded.WritePrefixes, decoded.ReadPrefixes) {
		p.readable = append(p.readable, kv.Prefix(prefix))
	}
	p.writable = p.readable[:len(decoded.WritePrefixes)]
	return p
}

// NewEmptyPolicy returns the policy of an identity that may use no key and no lease.
func NewEmptyPolicy(identity string) *Policy { return &Policy{identity: identity} }

// Check returns an error with kv.CodePermissionDenied unless the client may send request. It depends on no stored
// state, so its answer reveals none. request need not be valid: each field is checked, and both branches of a
// transaction.
func (p *Policy) Check(request *kv.Request) error {
	if p == nil {
		return nil
	}
	switch {
	case p.migration != nil:
		return p.checkMigrationRequest(request)
	case request.Compact != nil:
		return p.newDenial("compact")
	case request.Grant != nil && len(p.writable) == 0:
		return p.newDenial("grant a lease")
	case request.Grant != nil && request.Grant.ID != 0:
		return p.newDenial("choose the ID of a lease")
	case request.ListLeases != nil && !p.canReadAll:
		return p.newDenial("list the leases")
	case request.InspectLease != nil && !p.canReadAll && !p.ownsLease(request.InspectLease.ID):
		return p.newLeaseDenial("inspect", request.InspectLease.ID)
	case request.Revoke != nil && !p.ownsLease(request.Revoke.ID):
		return p.newLeaseDenial("revoke", request.Revoke.ID)
	case request.Renew != nil:
		for _, id := range request.Renew.IDs {
			if !p.ownsLease(id) {
				return p.newLeaseDenial("renew", id)
			}
		}
	}
	return p.checkOp(&request.Op)
}

func (p *Policy) checkOp(op *kv.Op) (err error) {
	if op.Range != nil {
		err = p.checkRead(op.Range.Keys)
	}
	if op.Delete != nil {
		err = cmp.Or(err, p.checkWrite(op.Delete.Keys))
	}
	if put := op.Put; put != nil {
		err = cmp.Or(err, p.checkWrite(kv.KeyRange{Key: put.Key}))
		if err == nil && put.Lease != 0 && !p.ownsLease(put.Lease) {
			err = p.newLeaseDenial("attach a key to", put.Lease)
		}
	}
	if txn := op.Txn; txn != nil {
		for index := 0; err == nil && index < len(txn.If); index++ {
			err = p.checkRead(txn.If[index].Keys)
		}
		for _, branch := range [][]kv.Op{txn.Then, txn.Else} {
			for index := 0; err == nil && index < len(branch); index++ {
				err = p.checkOp(&branch[index])
			}
		}
	}
	return err
}

func (p *Policy) checkRead(keys kv.KeyRange) error {
	if p.canReadAll || isCovered(keys, p.readable) {
		return nil
	}
	return p.newDenial("read " + describeKeys(keys))
}

func (p *Policy) checkWrite(keys kv.KeyRange) error {
	if isCovered(keys, p.writable) {
		return nil
	}
	return p.newDenial("write " + describeKeys(keys))
}

// ownsLease is false for a client that has lost its last writable prefix. It is true for one in 2^23 leases of others,
// which the store then hides by kv.Request.LeaseOwner.
func (p *Policy) ownsLease(id kv.LeaseID) bool {
	return LeaseTag(id>>leaseSerialBits) == p.leaseTag && len(p.writable) > 0
}

// isCovered reports whether keys lies within one of prefixes.
func isCovered(keys kv.KeyRange, prefixes []kv.KeyRange) bool {
	return slices.ContainsFunc(prefixes, func(prefix kv.KeyRange) bool {
		return prefix.Contains(keys.Key) &&
			(keys.IsSingleKey() || prefix.IsUnbounded() ||
				!keys.IsUnbounded() && bytes.Compare(keys.End, prefix.End) <= 0)
	})
}

func describeKeys(keys kv.KeyRange) string {
	switch {
	case keys.IsSingleKey():
		return fmt.Sprintf("key %.100q", keys.Key)
	case keys.IsUnbounded():
		return fmt.Sprintf("all keys from %.100q", keys.Key)
	}
	return fmt.Sprintf("the keys from %.100q to %.100q", keys.Key, keys.End)
}

func (p *Policy) newDenial(action string) error {
	return kv.NewError(kv.CodePermissionDenied, "%s is not permitted to %s", p.identity, action)
}

func (p *Policy) newLeaseDenial(action string, id kv.LeaseID) error {
	return p.newDenial(fmt.Sprintf("%s lease %d (%x), which it does not own", action, id, id))
}
