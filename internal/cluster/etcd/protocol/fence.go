package protocol

import (
	"cmp"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// ErrReservedKey refuses a request that names a reserved key, or a range that starts at one.
var ErrReservedKey = errors.New("the key is reserved for the migration")

// Clip returns a copy of request in which no range reaches the reserved keys. Filtering the response instead would
// falsify counts and limits, and a delete of all keys would remove the fence.
func Clip(request *pb.TxnRequest) (*pb.TxnRequest, error) {
	clipped := proto.CloneOf(request)
	return clipped, clipTransaction(clipped)
}

func clipTransaction(request *pb.TxnRequest) error {
	var err error
	for _, compare := range request.Compare {
		err = errors.Join(err, clipRange(compare.Key, &compare.RangeEnd))
	}
	for _, operation := range slices.Concat(request.Success, request.Failure) {
		switch typed := operation.Request.(type) {
		case *pb.RequestOp_RequestRange:
			err = errors.Join(err, clipRange(typed.RequestRange.Key, &typed.RequestRange.RangeEnd))
		case *pb.RequestOp_RequestDeleteRange:
			err = errors.Join(err, clipRange(typed.RequestDeleteRange.Key, &typed.RequestDeleteRange.RangeEnd))
		case *pb.RequestOp_RequestPut:
			err = errors.Join(err, clipRange(typed.RequestPut.Key, new([]byte)))
		case *pb.RequestOp_RequestTxn:
			err = errors.Join(err, clipTransaction(typed.RequestTxn))
		}
	}
	if err != nil {
		return ErrReservedKey
	}
	return nil
}

func clipRange(key []byte, end *[]byte) error {
	if IsReserved(key) {
		return ErrReservedKey
	}
	if string(*end) == "\x00" || IsReserved(*end) {
		*end = []byte(ReservedStart)
	}
	return nil
}

// IsReadOnly reports whether etcd answers request without a log entry. Such a request needs no fence.
func IsReadOnly(request *pb.TxnRequest) bool {
	isWrite := func(operation *pb.RequestOp) bool { return operation.GetRequestRange() == nil }
	return !slices.ContainsFunc(request.Success, isWrite) && !slices.ContainsFunc(request.Failure, isWrite)
}

// InheritEpoch returns the epoch that side holds, as a gateway follows it. The target of a retired migration may be the
// source of the next, and still has its last epoch.
func InheritEpoch(side Side, epoch Epoch) Epoch {
	if side == Source && epoch.Mode == ModeTransparent {
		epoch.Primary = Source
	}
	return epoch
}

// WrapRead returns a linearizable transaction that executes the read-only request, and reads the epoch with it.
func WrapRead(request *pb.TxnRequest) *pb.TxnRequest {
	epochRead := stateRequest.Success[0]
	return &pb.TxnRequest{Compare: request.Compare, Success: append(slices.Clip(request.Success), epochRead),
		Failure: append(slices.Clip(request.Failure), epochRead)}
}

// UnwrapRead removes the epoch from side's response to WrapRead's transaction, and returns it. It fails unless the
// cluster belongs to migration id.
func UnwrapRead(side Side, id MigrationID, response *pb.TxnResponse) (Epoch, error) {
	count := len(response.Responses) - 1
	state, err := ParseOwnState(side, id,
		&pb.TxnResponse{Header: response.Header, Responses: response.Responses[count:]})
	response.Responses = response.Responses[:count]
	return InheritEpoch(side, state.Epoch), cmp.Or(err, state.CheckOwn())
}

// Wrap returns a transaction that executes request only in epoch. In another epoch it has not succeeded, or fails
// because a lease is not found.
func Wrap(id MigrationID, epoch Epoch, request *pb.TxnRequest) *pb.TxnRequest {
	if epoch.RequiresAnchors() {
		request = requireAnchors(request)
	}
	fenced := addFence(epoch, request)
	if id != 0 && epoch.Mode == ModeTransparent {
		// Any other epoch is compared as a whole, and needs that operation for the anchors.
		fenced.Compare = append(fenced.Compare, compareIdentity(id))
	}
	if hasPut(request) {
		// etcd's space quota counts only the puts of the outermost transaction. This one can never be applied.
		fenced.Failure = failingBranch
	}
	return fenced
}

// failingBranch is shared, and never modified.
var failingBranch = []*pb.RequestOp{newPut(ReservedStart, nil, AbsentLeaseID)}

func hasPut(request *pb.TxnRequest) bool {
	isPut := func(operation *pb.RequestOp) bool {
		return operation.GetRequestPut() != nil || operation.GetRequestTxn() != nil && hasPut(operation.GetRequestTxn())
	}
	return slices.ContainsFunc(request.Success, isPut) || slices.ContainsFunc(request.Failure, isPut)
}

func addFence(epoch Epoch, request *pb.TxnRequest) *pb.TxnRequest {
	fence := compareValue(epochKey, pb.Compare_EQUAL, epoch)
	if epoch.Number == 0 {
		fence = compareModRevision(epochKey, 0)
	} else if epoch.Mode == ModeTransparent {
		fence = compareValue(epochKey, pb.Compare_LESS, epoch.Number+1) // InheritEpoch may have changed the value.
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{fence}, Success: []*pb.RequestOp{newNested(request)}}
}

// requireAnchors makes each put with a lease fail the whole transaction if that lease has no anchor.
func requireAnchors(request *pb.TxnRequest) *pb.TxnRequest {
	rewriteBranch := func(operations []*pb.RequestOp) []*pb.RequestOp {
		operations = slices.Clone(operations)
		for index, operation := range operations {
			if nested := operation.GetRequestTxn(); nested != nil {
				operations[index] = newNested(requireAnchors(nested))
			}
			if put := operation.GetRequestPut(); put.GetLease() != 0 {
				failing := newPut(string(put.Key), nil, AbsentLeaseID)
				failing.GetRequestPut().IgnoreValue = put.IgnoreValue
				operations[index] = newNested(&pb.TxnRequest{
					Compare: []*pb.Compare{compareValue(getAnchorKey(put.Lease), pb.Compare_GREATER, int64(0))},
					Success: []*pb.RequestOp{operation},
					Failure: []*pb.RequestOp{failing},
				})
			}
		}
		return operations
	}
	return &pb.TxnRequest{
		Compare: request.Compare, Success: rewriteBranch(request.Success), Failure: rewriteBranch(request.Failure),
	}
}

// Unwrap returns the response to request, given the response to Wrap's transaction, which has succeeded.
func Unwrap(request *pb.TxnRequest, wrapped *pb.TxnResponse) *pb.TxnResponse {
	response := wrapped.Responses[0].GetResponseTxn()
	response.Header = wrapped.Header
	removeAnchorResponses(request, response)
	return response
}

func removeAnchorResponses(request *pb.TxnRequest, response *pb.TxnResponse) {
	operations := request.Failure
	if response.Succeeded {
		operations = request.Success
	}
	for index, operation := range operations {
		nested := response.Responses[index].GetResponseTxn()
		if operation.GetRequestTxn() != nil {
			removeAnchorResponses(operation.GetRequestTxn(), nested)
		} else if nested != nil {
			response.Responses[index] = nested.Responses[0]
		}
	}
}
