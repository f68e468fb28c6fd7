package etcdapi

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/kv"
)

// The functions of this file are for a kv.Service in front of etcd. Each reverses a conversion of the server.

// DecodeError returns the error that clients receive as err, or nil if err is none that they recognize.
func DecodeError(err error) *kv.Error {
	for code, etcdError := range etcdErrors {
		if errors.Is(err, etcdError) && code != kv.CodeLimitExceeded {
			return &kv.Error{Code: code, Message: etcdError.Error()}
		}
	}
	return nil
}

// DecodeTxn returns request as an operation, which may be invalid.
func DecodeTxn(request *pb.TxnRequest) kv.Op { return kv.Op{Txn: convertTxnRequest(request)} }

// EncodeTxnResponse returns the answer to DecodeTxn's request.
func EncodeTxnResponse(response *kv.Response, clusterID, term uint64) *pb.TxnResponse {
	header := &pb.ResponseHeader{ClusterId: clusterID, Revision: int64(response.Revision), RaftTerm: term}
	return convertTxnResponse(header, response.Result.Txn)
}

// EncodeError reverses DecodeError. An error that clients do not recognize becomes another gRPC status.
func EncodeError(err error) error { return convertError(err) }

// findKey returns the key of value in table, or the zero key.
func findKey[Key, Value comparable](table map[Key]Value, value Value) (key Key) {
	for candidate, other := range table {
		if other == value {
			return candidate
		}
	}
	return key
}

// EncodeOp returns op, which must be valid, as a transaction. Any other operation is the only one of its first branch.
func EncodeOp(op kv.Op) *pb.TxnRequest {
	if op.Txn == nil {
		encoded := encodeNestedOp(op)
		if read := encoded.GetRequestRange(); read != nil {
			// Only inside a transaction does etcd take a negative one as compacted.
			read.Revision = max(read.Revision, 0)
		}
		return &pb.TxnRequest{Success: []*pb.RequestOp{encoded}}
	}
	return &pb.TxnRequest{
		Compare: convertSlice(op.Txn.If, encodeCompare),
		Success: convertSlice(op.Txn.Then, encodeNestedOp), Failure: convertSlice(op.Txn.Else, encodeNestedOp),
	}
}

func encodeNestedOp(op kv.Op) *pb.RequestOp {
	encoded := &pb.RequestOp{}
	switch {
	case op.Range != nil:
		encoded.Request = &pb.RequestOp_RequestRange{RequestRange: encodeRange(op.Range)}
	case op.Put != nil:
		encoded.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{
			Key: op.Put.Key, Value: op.Put.Value, Lease: int64(op.Put.Lease),
			PrevKv: op.Put.ReturnPrevious, IgnoreValue: op.Put.KeepValue, IgnoreLease: op.Put.KeepLease,
		}}
	case op.Delete != nil:
		encoded.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{
			Key: op.Delete.Keys.Key, RangeEnd: op.Delete.Keys.End, PrevKv: op.Delete.ReturnPrevious,
		}}
	case op.Txn != nil:
		encoded.Request = &pb.RequestOp_RequestTxn{RequestTxn: EncodeOp(op)}
	}
	return encoded
}

func encodeRange(request *kv.RangeRequest) *pb.RangeRequest {
	encoded := &pb.RangeRequest{
		Key: request.Keys.Key, RangeEnd: request.Keys.End, Limit: request.Limit, Revision: int64(request.Revision),
		KeysOnly: request.KeysOnly, CountOnly: request.CountOnly,
		MinModRevision: int64(request.MinModRevision), MaxModRevision: int64(request.MaxModRevision),
		MinCreateRevision: int64(request.MinCreateRevision), MaxCreateRevision: int64(request.MaxCreateRevision),
	}
	// With any order, etcd reads the whole range before it applies the limit.
	if request.SortBy != kv.FieldKey {
		encoded.SortTarget, encoded.SortOrder = findKey(sortFields, request.SortBy), pb.RangeRequest_ASCEND
	}
	if request.Descending {
		encoded.SortOrder = pb.RangeRequest_DESCEND
	}
	return encoded
}

func encodeCompare(compare kv.Compare) *pb.Compare {
	encoded := &pb.Compare{
		Key: compare.Keys.Key, RangeEnd: compare.Keys.End, Result: findKey(operators, compare.Operator),
	}
	switch compare.Field {
	case kv.FieldVersion:
		encoded.Target, encoded.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{Version: compare.Number}
	case kv.FieldCreateRevision:
		encoded.Target, encoded.TargetUnion = pb.Compare_CREATE,
			&pb.Compare_CreateRevision{CreateRevision: compare.Number}
	case kv.FieldModRevision:
		encoded.Target, encoded.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: compare.Number}
	case kv.FieldLease:
		encoded.Target, encoded.TargetUnion = pb.Compare_LEASE, &pb.Compare_Lease{Lease: compare.Number}
	default:
		encoded.Target, encoded.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: compare.Value}
	}
	return encoded
}

// DecodeResponse returns the answer to op, given the response to EncodeOp's transaction.
func DecodeResponse(op kv.Op, response *pb.TxnResponse) *kv.Response {
	decoded := &kv.Response{Revision: kv.Revision(response.GetHeader().GetRevision())}
	if op.Txn == nil {
		decoded.Result = decodeResult(response.Responses[0])
	} else {
		decoded.Result = kv.OpResult{Txn: decodeTxn(response), Revision: decoded.Revision}
	}
	return decoded
}

func decodeTxn(response *pb.TxnResponse) *kv.TxnResponse {
	return &kv.TxnResponse{Succeeded: response.Succeeded, Results: convertSlice(response.Responses, decodeResult)}
}

func decodeResult(response *pb.ResponseOp) (result kv.OpResult) {
	var header *pb.ResponseHeader
	switch typed := response.Response.(type) {
	case *pb.ResponseOp_ResponseRange:
		read := typed.ResponseRange
		header = read.Header
		result.Range = &kv.RangeResponse{
			KVs: convertSlice(read.Kvs, decodeKeyValue), More: read.More, Count: read.Count,
		}
	case *pb.ResponseOp_ResponsePut:
		header, result.Put = typed.ResponsePut.Header,
			&kv.PutResponse{Previous: decodePrevious(typed.ResponsePut.PrevKv)}
	case *pb.ResponseOp_ResponseDeleteRange:
		deleted := typed.ResponseDeleteRange
		header = deleted.Header
		result.Delete = &kv.DeleteResponse{DeletedCount: deleted.Deleted,
			Previous: convertSlice(deleted.PrevKvs, decodeKeyValue)}
	case *pb.ResponseOp_ResponseTxn:
		result.Txn = decodeTxn(typed.ResponseTxn)
	}
	result.Revision = kv.Revision(header.GetRevision())
	return result
}

func decodeKeyValue(pair *mvccpb.KeyValue) kv.KeyValue {
	return kv.KeyValue{
		Key: pair.Key, Value: pair.Value, Version: pair.Version, Lease: kv.LeaseID(pair.Lease),
		CreateRevision: kv.Revision(pair.CreateRevision), ModRevision: kv.Revision(pair.ModRevision),
	}
}

func decodePrevious(previous *mvccpb.KeyValue) *kv.KeyValue {
	if previous == nil {
		return nil
	}
	return new(decodeKeyValue(previous))
}

// DecodeEvent returns event, which it shares its keys and values with.
func DecodeEvent(event *mvccpb.Event) kv.Event {
	decoded := kv.Event{KV: decodeKeyValue(event.Kv), Previous: decodePrevious(event.PrevKv)}
	if event.Type == mvccpb.Event_DELETE {
		decoded.Type = kv.EventDelete
	}
	return decoded
}
