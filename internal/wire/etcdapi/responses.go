package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/kv"
)

func convertKeyValue(pair kv.KeyValue) *mvccpb.KeyValue {
	return fillKeyValue(new(mvccpb.KeyValue), &pair)
}

func fillKeyValue(converted *mvccpb.KeyValue, pair *kv.KeyValue) *mvccpb.KeyValue {
	converted.Key, converted.Value, converted.Version, converted.Lease = pair.Key, pair.Value, pair.Version, int64(pair.Lease)
	converted.CreateRevision, converted.ModRevision = int64(pair.CreateRevision), int64(pair.ModRevision)
	return converted
}

func convertPrevious(previous *kv.KeyValue) *mvccpb.KeyValue {
	if previous == nil {
		return nil
	}
	return convertKeyValue(*previous)
}

// convertEvents allocates the messages of all events together, because each watch of a key converts them again.
func convertEvents(events []kv.Event) []*mvccpb.Event {
	converted := make([]*mvccpb.Event, len(events))
	storage := make([]struct {
		event mvccpb.Event
		pair  mvccpb.KeyValue
	}, len(events))
	for index := range events {
		event := &storage[index].event
		event.Kv, event.PrevKv = fillKeyValue(&storage[index].pair, &events[index].KV), convertPrevious(events[index].Previous)
		if events[index].Type == kv.EventDelete {
			event.Type = mvccpb.Event_DELETE
		}
		converted[index] = event
	}
	return converted
}

func convertRangeResponse(header *pb.ResponseHeader, response *kv.RangeResponse) *pb.RangeResponse {
	return &pb.RangeResponse{Header: header, Kvs: convertSlice(response.KVs, convertKeyValue), More: response.More, Count: response.Count}
}

func convertPutResponse(header *pb.ResponseHeader, response *kv.PutResponse) *pb.PutResponse {
	return &pb.PutResponse{Header: header, PrevKv: convertPrevious(response.Previous)}
}

func convertDeleteResponse(header *pb.ResponseHeader, response *kv.DeleteResponse) *pb.DeleteRangeResponse {
	return &pb.DeleteRangeResponse{Header: header, Deleted: response.DeletedCount, PrevKvs: convertSlice(response.Previous, convertKeyValue)}
}

func convertTxnResponse(header *pb.ResponseHeader, response *kv.TxnResponse) *pb.TxnResponse {
	return &pb.TxnResponse{Header: header, Succeeded: response.Succeeded, Responses: convertSlice(response.Results, convertOpResult)}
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
		converted.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: convertDeleteResponse(header, result.Delete)}
	case result.Txn != nil:
		converted.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: convertTxnResponse(header, result.Txn)}
	}
	return converted
}
