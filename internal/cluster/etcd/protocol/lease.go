package protocol

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// An anchor is a reserved key that is attached to a lease and holds its TTL. A lease exists for clients exactly while
// its anchor does, so its grant and its end are ordinary revisions. A lease without an anchor has no keys, and expires
// without a revision. An anchor with TTL 0 is a tombstone: its id cannot be anchored. It is attached to no lease, so it
// outlasts every revocation of that id by a bridge.
const (
	anchorPrefix = ReservedStart + "lease/"
	anchorEnd    = ReservedStart + "lease0"
)

// AbsentLeaseID is never granted. A put with it fails as a put with an ended lease does.
const AbsentLeaseID = math.MinInt64

// Lease is an anchored lease. TTL is in seconds.
type Lease struct{ ID, TTL int64 }

func getAnchorKey(leaseID int64) string { return fmt.Sprintf("%s%016x", anchorPrefix, uint64(leaseID)) }

func isAnchor(key []byte) bool { return string(key) >= anchorPrefix && string(key) < anchorEnd }

// NewAnchorRequest returns the fenced write that anchors lease, which the primary has just granted for requested.
func NewAnchorRequest(epoch Epoch, lease, requested Lease) *pb.TxnRequest {
	key := getAnchorKey(lease.ID)
	puts := []*pb.RequestOp{newPut(key, encodeValue(lease.TTL), lease.ID)}
	if requested.ID != 0 || !IsTagged(lease.ID) {
		puts = append(puts, newRecordPut(Lease{ID: lease.ID, TTL: requested.TTL}))
	}
	return addFence(epoch, &pb.TxnRequest{
		Compare: []*pb.Compare{compareModRevision(key, 0)},
		Success: puts,
		Failure: []*pb.RequestOp{newRange(key, "")},
	})
}

// ParseAnchorResponse reports what kept NewAnchorRequest's transaction, which has passed its fence, from anchoring.
func ParseAnchorResponse(fenced *pb.TxnResponse) (hadAnchor, hadTombstone bool) {
	response := fenced.Responses[0].GetResponseTxn()
	if response.Succeeded {
		return false, false
	}
	hadTombstone = response.Responses[0].GetResponseRange().Kvs[0].Lease == 0
	return !hadTombstone, hadTombstone
}

// MaxAnchorCount is the most leases in one request. etcd's default limit is 128 operations.
const MaxAnchorCount = 100

// NewReconciliationRequest returns the fenced write that anchors leases. It fails if one of them has ended.
func NewReconciliationRequest(epoch Epoch, leases []Lease) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for _, lease := range leases {
		anchorPut := newPut(getAnchorKey(lease.ID), encodeValue(lease.TTL), lease.ID)
		request.Success = append(request.Success,
			newNested(&pb.TxnRequest{Success: []*pb.RequestOp{anchorPut, newRecordPut(lease)}}))
	}
	return addFence(epoch, request)
}

// NewTombstoneRequest returns the fenced write that puts a tombstone for each of leaseIDs that has no anchor.
func NewTombstoneRequest(epoch Epoch, leaseIDs []int64) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for _, leaseID := range leaseIDs {
		key := getAnchorKey(leaseID)
		request.Success = append(request.Success, newNested(&pb.TxnRequest{
			Compare: []*pb.Compare{compareModRevision(key, 0)},
			Success: []*pb.RequestOp{newPut(key, encodeValue(int64(0)), 0)},
		}))
	}
	return addFence(epoch, request)
}

// NewAnchorsRequest returns the read that ParseTTLs decodes.
func NewAnchorsRequest(leaseIDs []int64) *pb.TxnRequest {
	return newKeysRequest(leaseIDs, getAnchorKey)
}

func newKeysRequest(leaseIDs []int64, getKey func(leaseID int64) string) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for _, leaseID := range leaseIDs {
		request.Success = append(request.Success, newRange(getKey(leaseID), ""))
	}
	return request
}

// ParseTTLs returns the TTL in each anchor or record that the request named, or 0 for one that is absent.
func ParseTTLs(response *pb.TxnResponse) ([]int64, error) {
	ttls := make([]int64, len(response.Responses))
	for index, result := range response.Responses {
		for _, pair := range result.GetResponseRange().Kvs {
			if err := decodeValue(pair.Key, pair.Value, &ttls[index]); err != nil {
				return nil, err
			}
		}
	}
	return ttls, nil
}

// NewLeasesRequest returns the read that ParseLeases decodes.
func NewLeasesRequest() *pb.TxnRequest {
	return &pb.TxnRequest{Success: []*pb.RequestOp{newRange(anchorPrefix, anchorEnd)}}
}

// ParseLeases returns the leases in the response to NewLeasesRequest, in ascending order of TTL.
func ParseLeases(response *pb.TxnResponse) ([]Lease, error) {
	pairs := response.Responses[0].GetResponseRange().Kvs
	leases := make([]Lease, len(pairs))
	for index, pair := range pairs {
		leaseID, err := strconv.ParseUint(string(pair.Key[len(anchorPrefix):]), 16, 64)
		if err != nil {
			return nil, fmt.Errorf("reserved key %q names no lease: %w", pair.Key, err)
		}
		leases[index].ID = int64(leaseID)
		if err := decodeValue(pair.Key, pair.Value, &leases[index].TTL); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(leases, func(a, b Lease) int { return cmp.Compare(a.TTL, b.TTL) })
	return leases, nil
}
