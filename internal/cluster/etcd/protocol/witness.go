package protocol

import (
	"bytes"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A primary holds every epoch and revision that a standby has replayed or a gateway has released. One that lacks any
// has restarted from older data. Its later revisions would hide that, so whoever has the proof overwrites its epoch
// key, which fails every fence. See journal/etcd-reverted-primary.md.

// The epoch key of a reverted cluster has a prefix before its last epoch: revertedNumber, which sorts after every
// Epoch.Number, and the epoch's Primary and Mode, which a v2 node reads at their usual offsets.
const (
	revertedNumber     = "\xff\xff\xff\xff\xff\xff\xff\xff"
	revertedPrefixSize = len(revertedNumber) + 2
)

// cutRevertedPrefix returns the encoded Epoch in a value of the epoch key.
func cutRevertedPrefix(value []byte) (_ []byte, isReverted bool) {
	if len(value) > revertedPrefixSize && bytes.HasPrefix(value, []byte(revertedNumber)) {
		return value[revertedPrefixSize:], true
	}
	return value, false
}

// ErrReverted means that a cluster has restarted from older data.
var ErrReverted = errors.New("the cluster has restarted from older data, and lacks revisions that it had assigned")

// Witness is what a standby or a gateway knows of the primary's history. It applies only to a later read of a primary.
type Witness struct {
	Epoch    Epoch
	Revision int64
	// Event, unless it is nil, is GetLastEvent of a recent revision.
	Event *mvccpb.Event
}

// GetWitness returns what the cluster of s proves about the other one, without an Event.
func (s State) GetWitness() Witness {
	if s.IsReverted {
		return Witness{}
	}
	return Witness{Epoch: s.Epoch, Revision: s.getReplayedRevision()}
}

// GetOwnWitness returns what s proves about later states of the same cluster. In sync mode the standby knows more
// exactly what was visible, and in transparent mode no migration is under way.
func (s State) GetOwnWitness() Witness {
	if !s.IsPrimary() || s.Epoch.IsSync() || s.Epoch.Mode == ModeTransparent {
		return Witness{}
	}
	return Witness{Epoch: s.Epoch, Revision: s.Revision}
}

// GetLastEvent returns the revision's last put that both clusters have and that the revision has left in place. Of a
// revision without puts it returns a delete, whose key therefore existed before. Otherwise it returns nil.
func (r Revision) GetLastEvent() *mvccpb.Event {
	hasPut := slices.ContainsFunc(r.Events,
		func(event *mvccpb.Event) bool { return event.Type == mvccpb.PUT && IsMirrored(event.Kv.Key) })
	isDeletedLater := map[string]bool{}
	for _, event := range slices.Backward(r.Events) {
		switch key := event.Kv.Key; {
		case !IsMirrored(key):
		case !hasPut:
			return event
		case event.Type == mvccpb.DELETE:
			isDeletedLater[string(key)] = true
		case !isDeletedLater[string(key)]:
			return event
		}
	}
	return nil
}

// MustHold reports whether the cluster of s has to hold all that witness knows. A former primary need not, if the
// source has taken over without it, and a takeover drops what was never visible. Without a migration id, only the
// keyspace shows that witness is of this site.
func (s State) MustHold(witness Witness) bool {
	isDeposed := s.Side == Target && s.Epoch.IsSync() && witness.Epoch.Primary == Source &&
		witness.Epoch.Number > s.Epoch.Number
	return s.CanServe() && !isDeposed && s.Epoch.Tenure <= witness.Epoch.Tenure &&
		(s.Migration != 0 || s.Epoch.Keyspace == witness.Epoch.Keyspace)
}

// IsBehind reports whether the epoch or the revision of s proves that the cluster is reverted.
func (s State) IsBehind(witness Witness) bool {
	return s.MustHold(witness) && (s.Epoch.Number < witness.Epoch.Number || s.Revision < witness.Revision)
}

// ListRevisions returns those at which the key of w.Event shows whether a history has that event.
func (w Witness) ListRevisions() []int64 {
	if revision := w.Event.Kv.ModRevision; w.Event.Type == mvccpb.DELETE {
		return []int64{revision, revision - 1}
	}
	return []int64{w.Event.Kv.ModRevision}
}

// NewKeyRequest returns the read of the key of w.Event at revision, or at the latest one if that is 0.
func (w Witness) NewKeyRequest(revision int64) *pb.TxnRequest {
	read := newRange(string(w.Event.Kv.Key), "")
	read.GetRequestRange().Revision = revision
	return &pb.TxnRequest{Success: []*pb.RequestOp{read}}
}

// IsContradicted reports whether the response to NewKeyRequest(revision) proves a history without w.Event.
func (w Witness) IsContradicted(response *pb.TxnResponse, revision int64) bool {
	pairs, expected := response.Responses[0].GetResponseRange().Kvs, w.Event.Kv
	switch {
	case revision != 0 && revision < expected.ModRevision:
		return len(pairs) == 0 // The event is a delete.
	case len(pairs) == 0:
		return w.Event.Type == mvccpb.PUT && revision == expected.ModRevision
	case pairs[0].ModRevision != expected.ModRevision:
		return pairs[0].ModRevision < expected.ModRevision
	}
	return w.Event.Type != mvccpb.PUT || !bytes.Equal(pairs[0].Value, expected.Value)
}

// NewLoggedRead returns the unconditional read as a transaction that etcd orders in its log. The branch with the delete
// is never taken, and needs no space.
func NewLoggedRead(read *pb.TxnRequest) *pb.TxnRequest {
	return &pb.TxnRequest{Success: read.Success, Failure: []*pb.RequestOp{newDelete(OutlastedKey, "")}}
}

// NewRevertedRequest returns the transaction that marks the cluster of s as reverted, unless its epoch has changed.
func (s State) NewRevertedRequest() *pb.TxnRequest {
	value := slices.Concat([]byte(revertedNumber), []byte{byte(s.Epoch.Primary), byte(s.Epoch.Mode)},
		encodeValue(s.Epoch))
	// A full etcd before 3.6 accepts a nested put.
	put := newNested(&pb.TxnRequest{Success: []*pb.RequestOp{newPut(epochKey, value, 0)}})
	return &pb.TxnRequest{Compare: s.listGuards(), Success: []*pb.RequestOp{put}}
}
