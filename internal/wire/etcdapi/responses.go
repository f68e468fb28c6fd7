package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/kv"
)

func convertKeyValue(pair kv.KeyValue) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{
		Key: pair.Key, Value: pair.Value, Version: pair.Version, Lease: int64(pair.Lease),
		CreateRevision: int64(pair.CreateRevision), ModRevision: int64(pair.ModRevision),
	}
}

func convertPrevious(previous *kv.KeyValue) *mvccpb.KeyValue {
	if previous == nil {
		return nil
	}
	return convertKeyValue(*previous)
}

// EncodeEvent is the inverse of DecodeEvent.
func EncodeEvent(event kv.Event) *mvccpb.Event {
	converted := &mvccpb.Event{
		Type: mvccpb.Event_PUT, Kv: convertKeyValue(event.KV), PrevKv: convertPrevious(event.Previous),
	}
	if event.Type == kv.EventDelete {
		converted.Type = mvccpb.Event_DELETE
	}
	return converted
}

func convertRangeResponse(header *pb.ResponseHeader, response *kv.RangeResponse) *pb.RangeResponse {
	return &pb.RangeResponse{
		Header: header, Kvs: convertSlice(response.KVs, convertKeyValue), More: response.More, Count: response.Count,
	}
}

func convertPutResponse(header *pb.ResponseHeader, response *kv.PutResponse) *pb.PutResponse {
	return &pb.PutResponse{Header: header, PrevKv: convertPrevious(response.Previous)}
}

func convertDeleteResponse(header *pb.ResponseHeader, response *kv.DeleteResponse) *pb.DeleteRangeResponse {
	return &pb.DeleteRangeResponse{
		Header: header, Deleted: response.DeletedCount, PrevKvs: convertSlice(response.Previous, convertKeyValue),
	}
}

func convertTxnResponse(header *pb.ResponseHeader, response *kv.TxnResponse) *pb.TxnResponse {
	return &pb.TxnResponse{
		Header: header, Succeeded: response.Succeeded, Responses: convertSlice(response.Results, convertOpResult),
	}
}

// convertOpResult gives the result a header that holds only a revision, as etcd does inside a transaction.
func convertOpResult(result kv.OpResult) *pb.ResponseOp {
	header, converted := &pb.ResponseHeader{Revision: int64(result.Revision)}, &pb.ResponseOp{}
	switch {
	case result.Range != nil:
		converted.Response = &pb.ResponseOp_ResponseRange{ResponseRange: convertRangeResponse(header, result.Range)}
	case result.Put != nil:
		converted.Response = &pb.ResponseOp_ResponsePut{ResponsePut: convertPutResponse(header, result.Put)}
	case result.Delete != nil:
		converted.Response = &pb.ResponseOp_ResponseDeleteRange{
			ResponseDeleteRange: convertDeleteResponse(header, result.Delete),
		}
	case result.Txn != nil:
		converted.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: convertTxnResponse(header, result.Txn)}
	}
	return converted
}
