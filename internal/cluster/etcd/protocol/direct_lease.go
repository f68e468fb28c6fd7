package protocol

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// AnchorSet follows the primary's anchors through its revisions, to find the puts with a lease that a client has
// granted on a member directly. The standby lacks such a lease, so their replay would fail.
type AnchorSet map[string]bool

// NewAnchorSetRequest returns the read that ParseAnchorSet decodes.
func NewAnchorSetRequest(revision int64) *pb.TxnRequest {
	request := NewLeasesRequest()
	anchors := request.Success[0].GetRequestRange()
	anchors.Revision, anchors.KeysOnly = revision, true
	return request
}

// ParseAnchorSet returns the anchors at the revision of NewAnchorSetRequest.
func ParseAnchorSet(response *pb.TxnResponse) AnchorSet {
	anchors := AnchorSet{}
	for _, pair := range response.Responses[0].GetResponseRange().Kvs {
		anchors[string(pair.Key)] = true
	}
	return anchors
}

// Add takes the next revision, and returns the leases without an anchor that it attaches a key to. A nil set follows
// nothing, and returns every lease that no gateway has chosen.
func (a AnchorSet) Add(revision Revision) (directIDs []int64) {
	for _, event := range revision.Events {
		switch pair := event.Kv; {
		case isAnchor(pair.Key) && event.Type == mvccpb.DELETE:
			delete(a, string(pair.Key))
		case isAnchor(pair.Key):
			if a != nil {
				a[string(pair.Key)] = true
			}
		case pair.Lease != 0 && !IsTagged(pair.Lease) && !a[getAnchorKey(pair.Lease)] &&
			!slices.Contains(directIDs, pair.Lease):
			directIDs = append(directIDs, pair.Lease)
		}
	}
	return directIDs
}
