package protocol

import (
	"cmp"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// A direct client's delete of an open-ended range removes every reserved key. The cluster's history still has them,
// which an emptied or foreign cluster's has not, so a repair copies them from the revision before the delete. It first
// puts the repair key, and each of its writes compares that key's revision. Another delete removes that key too, so a
// delayed write cannot bring back an earlier epoch. See journal/etcd-deleted-reserved-keys.md.
const repairKey = ReservedStart + "repair"

// maxRepairedKeyCount keeps a transaction of a repair within two levels of nestOperations.
const maxRepairedKeyCount = branchWidth * branchWidth

// ErrKeysDeleted means that a revision has deleted the primary's reserved keys. Leases can end without an event until
// the repair, so the standby needs a new seed.
var ErrKeysDeleted = errors.New("a client that bypasses the gateways has deleted the reserved keys")

func (r Revision) deletesEpoch() bool {
	return slices.ContainsFunc(r.Events,
		func(event *mvccpb.Event) bool { return event.Type == mvccpb.DELETE && string(event.Kv.Key) == epochKey })
}

// NewKeyCountsRequest returns the read that counts the epoch and identity keys at each revision, from last to first.
func NewKeyCountsRequest(first, last int64) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for revision := last; revision >= first; revision-- {
		count := newRange(epochKey, identityEnd)
		count.GetRequestRange().Revision, count.GetRequestRange().CountOnly = revision, true
		request.Success = append(request.Success, count)
	}
	return request
}

// AtRevision returns a copy of request, which has only ranges, that reads at revision.
func AtRevision(request *pb.TxnRequest, revision int64) *pb.TxnRequest {
	request = proto.CloneOf(request)
	for _, operation := range request.Success {
		operation.GetRequestRange().Revision = revision
	}
	return request
}

func compareKeysAbsent() *pb.Compare {
	compare := compareModRevision(epochKey, 0)
	compare.RangeEnd = []byte(identityEnd)
	return compare
}

// NewRepairStartRequest returns the transaction that ParseRepairStart decodes. Concurrent repairs share one repair key.
func NewRepairStartRequest() *pb.TxnRequest {
	start := newNested(&pb.TxnRequest{
		Compare: []*pb.Compare{compareModRevision(repairKey, 0)},
		Success: []*pb.RequestOp{newPut(repairKey, nil, 0)},
		Failure: []*pb.RequestOp{newRange(repairKey, "")},
	})
	return &pb.TxnRequest{Compare: []*pb.Compare{compareKeysAbsent()}, Success: []*pb.RequestOp{start}}
}

// ParseRepairStart returns the revision of the repair key, or 0 if the cluster has its reserved keys again.
func ParseRepairStart(response *pb.TxnResponse) int64 {
	if !response.Succeeded {
		return 0
	}
	if nested := response.Responses[0].GetResponseTxn(); !nested.Succeeded {
		return nested.Responses[0].GetResponseRange().Kvs[0].ModRevision
	}
	return response.Header.Revision
}

// NewDeletedKeysRequest returns the read that NewRepair takes. deleted is the state before the delete.
func NewDeletedKeysRequest(deleted State) *pb.TxnRequest {
	return AtRevision(&pb.TxnRequest{Success: []*pb.RequestOp{
		newRange(leaseKeysStart, anchorEnd), newRange(identityPrefix, identityEnd)}}, deleted.Revision)
}

// Repair holds the writes that remain of one repair.
type Repair struct {
	start     int64
	leaseKeys []*mvccpb.KeyValue
	// lastOperations is nil once the repair is done.
	lastOperations []*pb.RequestOp
}

// NewRepair takes the revision of the repair key, the state before the last delete that precedes it, and the response
// to NewDeletedKeysRequest.
func NewRepair(start int64, deleted State, response *pb.TxnResponse) *Repair {
	operations := []*pb.RequestOp{newDelete(repairKey, "")}
	for _, pair := range response.Responses[1].GetResponseRange().Kvs {
		operations = append(operations, newPut(string(pair.Key), pair.Value, 0))
	}
	epoch, cursor := deleted.Epoch, deleted.Cursor
	if deleted.CanServe() && epoch.Number != 0 {
		epoch.Number++ // A call that has missed an anchor then fails its confirmation.
		if seal := deleted.getReplayedRevision(); seal != 0 {
			epoch.Fork = epoch.Fork.raise(epoch.Link, seal) // A primary's cursor cannot be restored in its place.
		}
	}
	if epoch.Number != 0 {
		operations = append(operations, newPut(epochKey, encodeValue(epoch), 0))
	}
	if !deleted.CanServe() && deleted.CursorModRevision != 0 {
		// The cursor is then misplaced, as after any other stray revision.
		cursor.Revision = cmp.Or(cursor.Revision, deleted.CursorModRevision)
		operations = append(operations, newPut(cursorKey, encodeValue(cursor), 0))
	}
	return &Repair{start: start, leaseKeys: response.Responses[0].GetResponseRange().Kvs, lastOperations: operations}
}

// KeepLeases drops the anchors of the leases that have ended. leaseIDs are those that exist.
func (r *Repair) KeepLeases(leaseIDs []int64) {
	slices.Sort(leaseIDs)
	r.leaseKeys = slices.DeleteFunc(slices.Clone(r.leaseKeys), func(pair *mvccpb.KeyValue) bool {
		_, exists := slices.BinarySearch(leaseIDs, pair.Lease)
		return pair.Lease != 0 && !exists
	})
}

// NewRequest returns the next transaction, or nil after the last. It fails if one of its leases has ended. The epoch
// comes last, because it lets the gateways serve.
func (r *Repair) NewRequest() *pb.TxnRequest {
	operations := r.lastOperations
	if len(r.leaseKeys) > 0 {
		operations = nil
		for _, pair := range r.leaseKeys[:min(len(r.leaseKeys), maxRepairedKeyCount)] {
			operations = append(operations, newPut(string(pair.Key), pair.Value, pair.Lease))
		}
	}
	if operations == nil {
		return nil
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{compareModRevision(repairKey, r.start)},
		Success: []*pb.RequestOp{newNested(&pb.TxnRequest{Success: nestOperations(operations)})}}
}

// Advance follows the success of NewRequest's transaction.
func (r *Repair) Advance() {
	if len(r.leaseKeys) == 0 {
		r.lastOperations = nil
	}
	r.leaseKeys = r.leaseKeys[min(len(r.leaseKeys), maxRepairedKeyCount):]
}
