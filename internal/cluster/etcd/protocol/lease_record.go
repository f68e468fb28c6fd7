package protocol

import (
	"bytes"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A cleanup must end each lease that has lost its anchor, and no lease that a client has granted on a member directly.
// So every id that has had an anchor stays recognizable until then. A gateway chooses ids with a tag. Any other id gets
// a record: a reserved key without a lease, which holds the TTL that was last sent to etcd for it.
// See journal/etcd-lease-records.md.
const (
	// leaseKeysStart and anchorEnd bound the records and the anchors.
	leaseKeysStart = ReservedStart + "lease-"
	recordPrefix   = leaseKeysStart + "record/"

	// leaseIDTag fills the bits in which etcd's own ids have the low bits of a member's id.
	leaseIDTag      = 0x7c07
	leaseSerialBits = 48

	// leaseKeyPageSize bounds the deletes of one revision.
	leaseKeyPageSize = 1000
)

// NewLeaseID returns the tagged id with the low bits of serial.
func NewLeaseID(serial uint64) int64 {
	return leaseIDTag<<leaseSerialBits | int64(serial&(1<<leaseSerialBits-1))
}

// IsTagged reports whether NewLeaseID may have returned leaseID.
func IsTagged(leaseID int64) bool { return leaseID>>leaseSerialBits == leaseIDTag }

func getRecordKey(leaseID int64) string { return fmt.Sprintf("%s%016x", recordPrefix, uint64(leaseID)) }

func newRecordPut(requested Lease) *pb.RequestOp {
	return newPut(getRecordKey(requested.ID), encodeValue(max(requested.TTL, 1)), 0)
}

// NewRecordsRequest returns the read that ParseTTLs decodes.
func NewRecordsRequest(leaseIDs []int64) *pb.TxnRequest {
	return newKeysRequest(leaseIDs, getRecordKey)
}

// MayBeReused reports whether a standby may hold an earlier lease with leaseID. s must have been read with that id.
func (s State) MayBeReused(leaseID int64) bool {
	return s.Epoch.HasLink() && (s.RecordedTTL != 0 || IsTagged(leaseID))
}

// MayOutlast reports whether such a lease may have a longer TTL than requested.
func (s State) MayOutlast(requested Lease) bool {
	return s.RecordedTTL > max(requested.TTL, 1) || s.RecordedTTL == 0
}

// ListReusedIDs returns the id of the lease that the revision anchors, if an earlier lease may have had it.
func (r Revision) ListReusedIDs() (leaseIDs []int64) {
	for index, event := range r.Events {
		// NewAnchorRequest puts the record after the anchor.
		if index == 0 || event.Type != mvccpb.PUT || !bytes.HasPrefix(event.Kv.Key, []byte(recordPrefix)) {
			continue
		}
		if leaseID := r.Events[index-1].Kv.Lease; event.Kv.Version > 1 || IsTagged(leaseID) {
			leaseIDs = append(leaseIDs, leaseID)
		}
	}
	return leaseIDs
}

// NewLeaseKeysRequest returns the read of the first records, anchors and tombstones.
func NewLeaseKeysRequest() *pb.TxnRequest {
	page := newRange(leaseKeysStart, anchorEnd)
	page.GetRequestRange().Limit, page.GetRequestRange().KeysOnly = leaseKeyPageSize, true
	return &pb.TxnRequest{Success: []*pb.RequestOp{page}}
}

// NewLeaseKeysDeletion returns the fenced write that deletes the keys in the response to NewLeaseKeysRequest, or nil if
// it has none.
func NewLeaseKeysDeletion(epoch Epoch, page *pb.TxnResponse) *pb.TxnRequest {
	pairs := page.Responses[0].GetResponseRange().Kvs
	if len(pairs) == 0 {
		return nil
	}
	end := string(pairs[len(pairs)-1].Key) + "\x00"
	return addFence(epoch, &pb.TxnRequest{Success: []*pb.RequestOp{newDelete(leaseKeysStart, end)}})
}
