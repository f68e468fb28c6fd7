package etcdapi

import (
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/kv"
)

// An unknown enum value converts to one of these, which kv.Request.Validate rejects.
const (
	invalidField    kv.Field    = math.MaxUint8
	invalidOperator kv.Operator = math.MaxUint8
)

var sortFields = map[pb.RangeRequest_SortTarget]kv.Field{
	pb.RangeRequest_KEY:     kv.FieldKey,
	pb.RangeRequest_VERSION: kv.FieldVersion,
	pb.RangeRequest_CREATE:  kv.FieldCreateRevision,
	pb.RangeRequest_MOD:     kv.FieldModRevision,
	pb.RangeRequest_VALUE:   kv.FieldValue,
}

var operators = map[pb.Compare_CompareResult]kv.Operator{
	pb.Compare_EQUAL:     kv.Equal,
	pb.Compare_GREATER:   kv.Greater,
	pb.Compare_LESS:      kv.Less,
	pb.Compare_NOT_EQUAL: kv.NotEqual,
}

func convertRangeRequest(request *pb.RangeRequest) *kv.RangeRequest {
	sortBy, known := sortFields[request.GetSortTarget()]
	if order := request.GetSortOrder(); !known || order < pb.RangeRequest_NONE || order > pb.RangeRequest_DESCEND {
		sortBy = invalidField
	}
	return &kv.RangeRequest{
		Keys:              kv.KeyRange{Key: request.GetKey(), End: request.GetRangeEnd()},
		Limit:             max(request.GetLimit(), 0),
		Revision:          kv.Revision(request.GetRevision()),
		SortBy:            sortBy,
		Descending:        request.GetSortOrder() == pb.RangeRequest_DESCEND,
		KeysOnly:          request.GetKeysOnly(),
		CountOnly:         request.GetCountOnly(),
		MinModRevision:    kv.Revision(request.GetMinModRevision()),
		MaxModRevision:    kv.Revision(request.GetMaxModRevision()),
		MinCreateRevision: kv.Revision(request.GetMinCreateRevision()),
		MaxCreateRevision: kv.Revision(request.GetMaxCreateRevision()),
	}
}

func convertPutRequest(request *pb.PutRequest) *kv.PutRequest {
	return &kv.PutRequest{
		Key: request.GetKey(), Value: request.GetValue(), Lease: kv.LeaseID(request.GetLease()),
		ReturnPrevious: request.GetPrevKv(), KeepValue: request.GetIgnoreValue(), KeepLease: request.GetIgnoreLease(),
	}
}

func convertDeleteRequest(request *pb.DeleteRangeRequest) *kv.DeleteRequest {
	return &kv.DeleteRequest{
		Keys: kv.KeyRange{Key: request.GetKey(), End: request.GetRangeEnd()}, ReturnPrevious: request.GetPrevKv(),
	}
}

func convertCompare(compare *pb.Compare) kv.Compare {
	operator, known := operators[compare.GetResult()]
	if !known {
		operator = invalidOperator
	}
	converted := kv.Compare{Keys: kv.KeyRange{Key: compare.GetKey(), End: compare.GetRangeEnd()}, Operator: operator}
	switch compare.GetTarget() {
	case pb.Compare_VERSION:
		converted.Field, converted.Number = kv.FieldVersion, compare.GetVersion()
	case pb.Compare_CREATE:
		converted.Field, converted.Number = kv.FieldCreateRevision, compare.GetCreateRevision()
	case pb.Compare_MOD:
		converted.Field, converted.Number = kv.FieldModRevision, compare.GetModRevision()
	case pb.Compare_LEASE:
		converted.Field, converted.Number = kv.FieldLease, compare.GetLease()
	case pb.Compare_VALUE:
		converted.Field, converted.Value = kv.FieldValue, compare.GetValue()
	default:
		converted.Field = invalidField
	}
	return converted
}

func convertOp(op *pb.RequestOp) kv.Op {
	switch request := op.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		return kv.Op{Range: convertRangeRequest(request.RequestRange)}
	case *pb.RequestOp_RequestPut:
		return kv.Op{Put: convertPutRequest(request.RequestPut)}
	case *pb.RequestOp_RequestDeleteRange:
		return kv.Op{Delete: convertDeleteRequest(request.RequestDeleteRange)}
	case *pb.RequestOp_RequestTxn:
		return kv.Op{Txn: convertTxnRequest(request.RequestTxn)}
	}
	return kv.Op{}
}

func convertTxnRequest(request *pb.TxnRequest) *kv.TxnRequest {
	return &kv.TxnRequest{
		If:   convertSlice(request.GetCompare(), convertCompare),
		Then: convertSlice(request.GetSuccess(), convertOp),
		Else: convertSlice(request.GetFailure(), convertOp),
	}
}

func convertSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for i, value := range values {
		converted[i] = convert(value)
	}
	return converted
}
